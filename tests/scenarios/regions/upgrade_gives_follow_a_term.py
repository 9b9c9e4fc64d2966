#!/usr/bin/python3
"""Two regions of the previous release are upgraded a server at a time, under one `follow` of this release. The source has two
etcd groups. It must take writes throughout, and afterwards its loss must be attested. Control: all start on this release.
"""

from rig.by_url import follow, pf, say, serve
from rig.etcd import etcd, until_healthy
from rig.network import cut_off, heal
from rig.processes import kill, stop
from rig.programs import free_address, previous, using
from rig.regions import caught_up, make, takes_writes
from rig.script import BIN, CONTROL, TMP, need, verdict, wait_for

stores = ["--packs", TMP + "/packs"]
for group in "etcd0", "etcd1":
    stores += "--etcd", until_healthy(etcd(group)).url
settings = {name: [free_address(), *more] for name, more in (("first", stores), ("second", stores), ("follower", []))}
with using(BIN if CONTROL else previous()):
    servers = {name: serve(name, *words) for name, words in settings.items()}
make(servers["first"], "shop")
addresses = [servers[name].address for name in ("first", "second")]
following = follow("pagefold://" + ",".join(addresses), servers["follower"].url, "--json")
need(caught_up(following), following.said())
for name, words in settings.items():
    stop(servers[name])
    servers[name] = serve(name, *words)
    if not (caught_up(following) and takes_writes(servers["first"], "30s")):
        verdict(True, f"the source has stopped since {name} was upgraded")
need(wait_for(lambda: all("upgrade" not in pf(it.url, "status").stdout for it in servers.values()), 60), "it is not complete")
for _ in range(3):
    need(caught_up(following), following.said())

cut_off(*addresses)
if say(servers["follower"].url, "promote", "--source-is-down").returncode != 0:
    verdict(True, "nothing is attested")
# Or else it would fence the source, which this script must now reach.
kill(following)
heal()
verdict(takes_writes(servers["first"]) or takes_writes(servers["second"]), "both regions acknowledge commits")
