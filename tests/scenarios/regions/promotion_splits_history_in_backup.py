#!/usr/bin/python3
"""After a planned promotion that lost nothing, `recover --from` refuses a database for having "2 histories".

Its window is shorter than the time between the old region's last backup and the new region's first.

Cause: a source that has collected past the backup's head is known to have just gone on only by the heads that it has lent
(`Checkpoint::continues`, in recovery/src/backup.rs). The follower's copy does not know what the source has lent since it was
made.

Control: the second backup is made from the source, and there is no promotion.
"""

import time

from rig.by_url import must, say
from rig.regions import BACKUP, make, regions, restored, state, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
make(source, "shop", 2)
sync(source, follower)
if not CONTROL:
    must(follower.url, "promote")
    source = follower
make(source, "shop", 4)
must(source.url, "retention", "shop", "1s")
time.sleep(2)
must(source.url, "gc", "shop", "--purge", "--this-region-only")
say(source.url, "backup", "--to", BACKUP)
done, fresh = restored()
verdict(done.returncode != 0, f"recover exits with {done.returncode}, and the new cluster has {state(fresh)[0]}")
