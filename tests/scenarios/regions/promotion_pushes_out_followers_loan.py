#!/usr/bin/python3
"""A follower is backed up once to one place and 8 times to another, and is promoted. After a collection the first place has two
histories, and `recover` refuses. docs/recovery.md says that this takes 16 backups elsewhere.

Cause: the source's last 8 lent heads are appended after the follower's own later ones, and push those out of the list of 16
(history/src/mirror/receive.rs). Control: the source is never backed up.
"""

import time

from rig.by_url import follow, must, say
from rig.regions import BACKUP, make, regions, restored, sync
from rig.script import CONTROL, TMP, verdict

source, follower = regions("shop")
sync(source, follower)
follow(source.url, follower.url)
for _ in range(0 if CONTROL else 8):
    make(source, "shop")
    must(source.url, "backup", "--to", TMP + "/east")
for place in [BACKUP] + [TMP + "/west"] * 8:
    make(source, "shop")
    must(follower.url, "backup", "--to", place)
must(follower.url, "promote")
make(follower, "shop")
must(follower.url, "retention", "shop", "1s")
time.sleep(2)
must(follower.url, "gc", "shop", "--purge", "--this-region-only")
say(follower.url, "backup", "--to", BACKUP)
done, _ = restored()
verdict(done.returncode != 0, f"recover exits with {done.returncode}")
