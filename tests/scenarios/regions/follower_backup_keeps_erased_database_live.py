#!/usr/bin/python3
"""A `backup` of the follower that begins after `drop --forever` has succeeded in the source exits with 0, and has that database
as live. A recovery brings it back so. There is no fault.

Cause: only `Original::Dropped` sets `is_drop_due` (recovery/src/region/follow.rs, `take_up`). So the lag, for which `backup`
waits, leaves out a copy whose original is `Erased` or `Unlisted`, while its task takes up to a second to notice.

Control: a plain `drop`.
"""

import random
import shutil
import time

from rig.by_url import follow, must, names
from rig.processes import kill_tree
from rig.regions import BACKUP, caught_up, make, regions, restored
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
following = follow(source.url, follower.url, "--json")
end, rounds = time.time() + 60, 0
while time.time() < end:
    rounds += 1
    name = f"gone{rounds}"
    make(source, name)
    caught_up(following) or give_up(following.said())
    time.sleep(random.random())
    must(source.url, "drop", name, *([] if CONTROL else ["--forever", "--yes"]))
    shutil.rmtree(BACKUP, ignore_errors=True)
    must(follower.url, "backup", "--to", BACKUP)
    _, fresh = restored()
    if name in names(fresh.url):
        verdict(True, f"in round {rounds}, a backup that began after the drop of {name} brings it back live")
    kill_tree(fresh)
verdict(False, f"none of {rounds} backups had it as live")
