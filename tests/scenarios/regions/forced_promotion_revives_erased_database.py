#!/usr/bin/python3
"""A database that was dropped for good comes back live from the backup, which keeps it for ever, after a forced promotion.

It is deleted after the last backup and before `follow` begins. The follower catches up, and the source is lost within a
minute.

Cause: a backup learns of the drop only by the source's tombstone. `follow` first copies those after a minute
(recovery/src/region/follow.rs, `keep_doing_chores`), and its lag does not count them.

Control: the promotion is a planned one.
"""

from rig.by_url import must, say
from rig.processes import kill_tree
from rig.regions import BACKUP, regions, restored, state, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop", "erased")
must(source.url, "backup", "--to", BACKUP)
must(source.url, "drop", "erased", "--forever", "--yes")
sync(source, follower)
if not CONTROL:
    kill_tree(source)
say(follower.url, "promote", *[] if CONTROL else ["--source-is-down", "--accept-two-histories"])
say(follower.url, "backup", "--to", BACKUP)
done, fresh = restored()
live, dropped = state(fresh)
verdict("erased" in live, f"recover exits with {done.returncode}; live are {live}, and dropped {dropped}")
