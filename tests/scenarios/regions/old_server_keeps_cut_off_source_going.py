#!/usr/bin/python3
"""A source that still has a server of the previous release is cut off from a running `follow`. It must acknowledge no commit
after `promote --source-is-down`. See journal/bugs/old-server-keeps-cut-off-source-going.md.

Control: both servers are of this release.
"""

import time

from rig.by_url import elsewhere, follow, must, say, serve
from rig.etcd import etcd
from rig.network import cut_off, heal
from rig.processes import kill_tree
from rig.programs import previous, using
from rig.regions import caught_up, make
from rig.script import BIN, CONTROL, TMP, give_up, verdict

shared = "127.0.0.1:0", "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
time.sleep(2)
with using(BIN if CONTROL else previous()):
    old = serve("old", *shared)
new, follower = serve("new", *shared), serve("follower")
make(new, "shop")
following = follow(new.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
cut_off(old.address, new.address)
done = say(follower.url, "promote", "--source-is-down")
if done.returncode != 0:
    # A source stores no term until its upgrade is complete, so nothing is attested. It must have stopped all the same.
    not CONTROL and "nothing is promoted" in done.stderr or give_up("no clear refusal: " + done.stderr)
    must(follower.url, "promote", "--source-is-down", "--accept-two-histories")
# Or else it would fence the source, which this script must now reach.
kill_tree(following)
heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (new, follower)]
verdict(answers == [[], []], f"the old source and the promoted follower answer a write with {answers}")
