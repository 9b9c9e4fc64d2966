#!/usr/bin/python3
"""After a promotion, a `recover --from` that is run again fails for ever: "that is in no folder that is being recovered".

An idle database had its history collected in the new region, and was dropped there. The first run brings it back as dropped.
Every later run, as after an interruption, says that it is not recovered.

Cause: it comes back from the old region's checkpoint, which has more history, and so with that one's first id
(recovery/src/rescue.rs, `choose`). The next run finds nothing under the new region's first id, is given the same successor
(server/src/recovery/mod.rs, `reserve_successor`), and can't copy into that.

Control: nothing is collected.
"""

import time

from rig.by_url import must, say
from rig.regions import BACKUP, regions, restored, sync
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
must(follower.url, "promote")
if not CONTROL:
    must(follower.url, "retention", "shop", "1s")
    time.sleep(2)
    must(follower.url, "gc", "shop", "--purge")
    must(follower.url, "retention", "shop", "30d")
must(follower.url, "drop", "shop")
must(follower.url, "backup", "--to", BACKUP)
first, fresh = restored()
first.returncode == 0 or give_up("the first run has failed")
done = say(fresh.url, "recover", "--from", BACKUP)
verdict(done.returncode != 0, f"the second run exits with {done.returncode}: {' '.join(done.stderr.split())}")
