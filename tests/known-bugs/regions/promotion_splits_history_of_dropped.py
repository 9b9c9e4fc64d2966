#!/usr/bin/python3
"""As promotion_splits_history_in_backup, but the database is dropped at the promotion, and is brought back after it.

Cause: lent heads travel only in a live database's last batch (history/src/mirror/send.rs). A dropped copy that has the
original's head is left as it is (recovery/src/region/arrange.rs, `drop_whole`). Control: it is not dropped.
"""

import time

from rig.by_url import must, say
from rig.regions import BACKUP, make, regions, restored, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
make(source, "shop", 2)
sync(source, follower)
CONTROL or must(source.url, "drop", "shop")
must(follower.url, "promote")
CONTROL or must(follower.url, "undrop", "shop")
make(follower, "shop", 4)
must(follower.url, "retention", "shop", "1s")
time.sleep(2)
must(follower.url, "gc", "shop", "--purge", "--this-region-only")
say(follower.url, "backup", "--to", BACKUP)
done, _ = restored()
verdict(done.returncode != 0, f"recover exits with {done.returncode}")
