#!/usr/bin/python3
"""A source that is cut off from a running `follow` acknowledges commits after `promote --source-is-down`, without end,
if one of its servers was added in the 10 s before the cut, or restarts as the cut begins (`restart` as a further argument).

Cause: a server that has never heard `follow` counts as in touch (server/src/region/guard.rs, `look`). It gets
sure by the pulse, and then raises that for ever, so all the others stay sure too. `follow` lists the servers only every 10 s
(recovery/src/region/touch.rs).

Control: the server is added 12 s before the cut.
"""

import sys
import time

from rig.by_url import elsewhere, follow, must, serve
from rig.etcd import etcd
from rig.network import cut_off, heal
from rig.processes import kill_tree
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, TMP, verdict


def member(name, address):
    return serve(name, address, "--etcd", store.url, "--packs", TMP + "/packs")


store = etcd("etcd")
time.sleep(2)
first, follower = member("first", free_address()), serve("follower", free_address())
make(first, "shop")
following = follow(first.url, follower.url, "--json")
assert caught_up(following)
second = member("second", free_address())
time.sleep(12 if CONTROL or "restart" in sys.argv else 3)
cut_off(first.address, second.address)
if "restart" in sys.argv:
    kill_tree(second)
    member("second", second.address)
must(follower.url, "promote", "--source-is-down")
# Or else it would fence the source, which this script must now reach.
kill_tree(following)
heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (first, follower)]
verdict(answers == [[], []], f"the old source and the promoted follower answer a write with {answers}")
