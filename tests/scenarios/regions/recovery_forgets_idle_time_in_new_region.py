#!/usr/bin/python3
"""After a promotion, `recover --from` can bring an idle database back only up to the old region's last backup, and call later
times lost.

The database has had no commit in the new region, which has collected some of its history. A backup there succeeds. In the
recovered cluster, `at=` a time just before that backup is refused, so the manual's drill fails.

Cause: the old region's checkpoint has the same head and more history, so it is chosen (recovery/src/rescue.rs, `choose`).
It gets the later one's settings, but not the time up to which that is whole (`complete`).

Control: nothing is collected.
"""

import time

from rig.by_url import must, rows
from rig.clocks import now
from rig.regions import BACKUP, regions, restored, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
must(follower.url, "promote")
if not CONTROL:
    must(follower.url, "retention", "shop", "1s")
    time.sleep(2)
    must(follower.url, "gc", "shop", "--purge")
    must(follower.url, "retention", "shop", "30d")
moment = now()
must(follower.url, "backup", "--to", BACKUP)
done, fresh = restored()
found = rows(fresh.url, "shop", "SELECT a FROM t", "&at=" + moment)
verdict(found != [[1]], f"a time from before the last backup gives: {found}")
