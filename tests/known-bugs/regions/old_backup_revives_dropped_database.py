#!/usr/bin/python3
"""A backup by 5645dc8 (PREVIOUS) has gone on through a whole promotion, and has a later drop in the new region. This release's
`recover --from` exits with 0 and serves that database live, without the new region's commits. Control: this release made the
backups. Promises: D42, D45. Cause: twins.rs Successors prefers any live twin that is not retired to a later one that is
dropped."""

import lib
from lib import BACKUP, CONTROL, make, must, names, previous, regions, restored, state, sync, using, verdict

with using(lib.BIN if CONTROL else previous()):
    source, follower = regions("shop")
    must(source.url, "backup", "--to", BACKUP)
    sync(source, follower)
    must(follower.url, "promote")
    make(follower, "shop", 2)
    must(follower.url, "drop", "shop")
    must(follower.url, "backup", "--to", BACKUP)
done, fresh = restored()
verdict(done.returncode == 0 and "shop" in names(fresh.url), f"live and dropped: {state(fresh)}")
