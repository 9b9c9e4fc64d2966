#!/usr/bin/python3
"""A lone source stalls from just before the link to a running `follow` is cut until 6 s into `promote --source-is-down`. It then
acknowledges a commit after that promotion.

Cause: besides that of stalled_server_keeps_cut_off_source_going, a sign of life counted from when it was read, however long it
had lain (server/src/region/tether.rs). Control: it does not stall.
"""

import signal
import threading
import time

from rig.by_url import elsewhere, follow, must, serve
from rig.network import cut_off, heal
from rig.processes import kill_tree
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, give_up, verdict

source, follower = serve("source", free_address()), serve("follower", free_address())
make(source, "shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
time.sleep(2)
CONTROL or source.send_signal(signal.SIGSTOP)
time.sleep(0.5)
cut_off(source.address)
threading.Timer(6, source.send_signal, [signal.SIGCONT]).start()
must(follower.url, "promote", "--source-is-down")
# Or else it would fence the source, which this script must now reach.
kill_tree(following)
heal()
answer = elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)")
verdict(answer == [], f"the old source answers a write with {answer}")
