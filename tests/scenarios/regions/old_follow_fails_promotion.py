#!/usr/bin/python3
"""While the previous release's `follow` runs, `promote` must succeed, even if a window was changed just before a drop.

Control: `follow` is of this release.
"""

import signal
import time

from rig.by_url import elsewhere, follow, must, say
from rig.programs import previous, using
from rig.regions import caught_up, regions
from rig.script import BIN, CONTROL, give_up, verdict

GONE = [f"gone{it}" for it in range(6)]
source, follower = regions("shop", *GONE)
with using(BIN if CONTROL else previous()):
    following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up("it does not catch up")
following.send_signal(signal.SIGSTOP)
for name in GONE:
    must(source.url, "retention", name, "90d")
    must(source.url, "drop", name)
following.send_signal(signal.SIGCONT)
caught_up(following) or give_up("it does not catch up")
time.sleep(3)
done = say(follower.url, "promote")
if done.returncode:
    print("a write to the source gives", elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)"))
    say(follower.url, "promote")
verdict(done.returncode != 0, f"`promote` says: {done.stderr or done.stdout}")
