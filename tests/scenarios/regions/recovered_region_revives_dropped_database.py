#!/usr/bin/python3
"""A complete backup that was made after a drop gives that database back as live, and `recover` exits with 0.

Promise: docs/recovery.md, "`recover` brings it back as dropped". The database is backed up and dropped. A follower then
copies it and is promoted, loses its commit store, is recovered, and is backed up to the same place.

Cause: the backup has the old region's live checkpoint and the new one's dropped checkpoint, with the same last write.
`latest` (recovery/src/rescue.rs) takes the live one, since a copy that came back dropped has not been seen since its last
commit. It does not look at the time of the drop.

Control: the new region does not lose its commit store.
"""

from rig.by_url import must
from rig.regions import BACKUP, lose, regions, restored, state, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
must(source.url, "backup", "--to", BACKUP)
must(source.url, "drop", "shop")
sync(source, follower)
must(follower.url, "promote")
if not CONTROL:
    follower = lose(follower, "follower")
    must(follower.url, "recover")
must(follower.url, "backup", "--to", BACKUP)
done, fresh = restored()
had, got = state(follower), state(fresh)
verdict(done.returncode != 0 or got != had, f"the cluster has {had}, and its backup gives {got}")
