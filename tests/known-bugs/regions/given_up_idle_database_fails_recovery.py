#!/usr/bin/python3
"""A new cluster takes `a` with `recover --only`, and gives up `b`. The old one runs on and is backed up once more, though
nobody uses `b`. A recovery from the new cluster's backup then exits with 1, and leaves `b` as a lost name.

Cause: `Checkpoint::ends` (history/src/checkpoint/lineage.rs) compares the date of the drop with `last_change`, which is the time
up to which a checkpoint answers, and not that of its last commit. So the same commits become a second history.
Control: the old cluster has no later backup.
"""

import time

from rig.by_url import must, say, serve
from rig.processes import stop
from rig.regions import BACKUP, make, state
from rig.script import CONTROL, verdict

old, new = serve("old"), serve("new")
for name in "ab":
    make(old, name)
must(old.url, "backup", "--to", BACKUP)
must(new.url, "recover", "--from", BACKUP, "--only", "a")
must(new.url, "drop", "b", "--forever", "--yes")
time.sleep(2)
CONTROL or must(old.url, "backup", "--to", BACKUP)
stop(old)
say(new.url, "backup", "--to", BACKUP)
stop(new)
third = serve("third")
done = say(third.url, "recover", "--from", BACKUP, "--yes")
live, dropped = state(third)
verdict(done.returncode != 0 or live != {"a": [[1]]}, f"exit {done.returncode}; live: {live}, dropped: {dropped}")
