#!/usr/bin/python3
"""One of a source's two servers stalls from 3 s before the link to a running `follow` is cut until 4 s after. The whole source
then acknowledges commits after `promote --source-is-down`, without end. With `lone` as a further argument, the only server
stalls for 3 s just before the cut.

Cause: `follow` closes a connection that has not answered for a second or two (recovery/src/region/touch.rs uses the ordinary
client). As the server wakes it reads the old signs of life and then the close, and takes that for the end of `follow`
(server/src/region/tether.rs, `hang_up`). It clears the group's note, which the others take for an operator's word
(server/src/region/guard.rs, `last_touch`).

Control: no server stalls.
"""

import signal
import sys
import time

from rig.by_url import elsewhere, follow, must, serve
from rig.etcd import etcd
from rig.network import cut_off, heal
from rig.processes import kill_tree
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, TMP, give_up, verdict

LONE = "lone" in sys.argv[2:]
if LONE:
    servers = [serve("first", free_address())]
else:
    store = etcd("etcd")
    time.sleep(2)
    servers = [serve(name, free_address(), "--etcd", store.url, "--packs", TMP + "/packs") for name in ("first", "second")]
first, stalled, follower = servers[0], servers[-1], serve("follower", free_address())
make(first, "shop")
following = follow(first.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
time.sleep(2)
CONTROL or stalled.send_signal(signal.SIGSTOP)
time.sleep(3)
cut_off(*(it.address for it in servers))
time.sleep(0 if LONE else 4)
stalled.send_signal(signal.SIGCONT)
following.poll() is None or give_up("`follow` has ended: " + following.said())
must(follower.url, "promote", "--source-is-down")
time.sleep(5)
# Or else it would fence the source, which this script must now reach.
kill_tree(following)
heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (first, follower)]
verdict(answers == [[], []], f"the old source and the promoted follower answer a write with {answers}")
