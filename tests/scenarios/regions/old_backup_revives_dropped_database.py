#!/usr/bin/python3
"""A backup by 5645dc8 has gone on through a whole promotion, and has a later drop in the new region. This release's
`recover --from` exits with 0 and serves that database live, without the new region's commits. Control: this release made the
backups. Promises: D42, D45. Cause: twins.rs Successors prefers any live twin that is not retired to a later one that is
dropped."""

from rig.by_url import must, names
from rig.regions import BACKUP, make, regions, restored, state, sync
from rig.script import verdict
from rig.stored import FOR_EVER, stored


def back_up():
    source, follower = regions("shop")
    must(source.url, "retention", "shop", FOR_EVER)
    must(source.url, "backup", "--to", BACKUP)
    sync(source, follower)
    must(follower.url, "promote")
    make(follower, "shop", 2)
    must(follower.url, "drop", "shop")
    must(follower.url, "backup", "--to", BACKUP)


stored(back_up, "backup")
done, fresh = restored()
verdict(done.returncode == 0 and "shop" in names(fresh.url), f"live and dropped: {state(fresh)}")
