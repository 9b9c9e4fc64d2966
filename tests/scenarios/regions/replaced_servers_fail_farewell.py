#!/usr/bin/python3
"""`follow` runs through its source's upgrade, and the source's server is later replaced by one at another address. On SIGTERM it
must succeed, since the source stores the end of its term and goes on.

See journal/bugs/replaced-servers-fail-farewell.md. Control: the source is of this release from the start.
"""

import time

from rig.by_url import follow, pf, serve
from rig.etcd import etcd, until_healthy
from rig.processes import stop
from rig.programs import free_address, previous, using
from rig.regions import caught_up, make, takes_writes
from rig.script import BIN, CONTROL, TMP, give_up, need, verdict, wait_for

shared = "--etcd", until_healthy(etcd("etcd")).url, "--packs", TMP + "/packs"
addresses, follower = (free_address(), free_address()), serve("follower")
with using(BIN if CONTROL else previous()):
    first = serve("first", addresses[0], *shared)
    make(first, "shop")
following = follow("pagefold://" + ",".join(addresses), follower.url, "--json")
caught_up(following) or give_up(following.said())
if not CONTROL:
    stop(first)
    first = serve("first", addresses[0], *shared)
    need(wait_for(lambda: "upgrade" not in pf(first.url, "status").stdout, 60, 1), "no upgrade")
    time.sleep(3)
second = serve("second", addresses[1], *shared)
time.sleep(12)
stop(first)
following.terminate()
code = following.wait(40)
time.sleep(3)
need(takes_writes(second, "20s"), "the source has stopped")
verdict(code != 0, f"the source takes writes, and `follow` has exited with {code}: {following.said().splitlines()[-1]}")
