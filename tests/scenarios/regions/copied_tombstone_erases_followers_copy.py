#!/usr/bin/python3
"""After `drop --forever` in the source alone, the follower deletes its own copy for good. There is no fault.
docs/recovery.md says that a drop "can always be undone for the length of the window" there, and the command that the
follower "keeps its copy".

Cause: `follow` dates the copy's drop as the source's tombstone, and also copies that tombstone to the follower, at its start
and every minute. `replaces_erased` (recovery/src/region/arrange.rs) takes any tombstone of that date in the follower for an
operator's `drop --forever` there. So the next look at the database, by a restarted `follow` or by `promote`, purges the
copy.

Control: the promotion comes before the tombstone is copied. With `running`, `follow` is not restarted, but runs for a
minute.
"""

import sys
import time

from rig.by_url import elsewhere, follow, must, names, say
from rig.processes import kill_tree
from rig.regions import caught_up, regions, sync
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
say(source.url, "drop", "shop", "--forever", "--yes")
wait_for(lambda: names(follower.url, "--dropped")) or give_up("the drop did not follow")
if "running" in sys.argv:
    time.sleep(65)
elif not CONTROL:
    kill_tree(following)
    sync(source, follower)
print("dropped in the follower:", names(follower.url, "--dropped"))
must(follower.url, "promote")
undone = say(follower.url, "undrop", "shop").returncode == 0
verdict(not undone, f"the follower's copy gives {elsewhere(follower.url, 'shop', 'SELECT a FROM t')}")
