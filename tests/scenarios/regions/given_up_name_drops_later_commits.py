#!/usr/bin/python3
"""Databases are moved one by one. The new cluster takes `a` with `recover --only`, and gives up `b`, so that `backup` works
there. `b` goes on in the old cluster, and has a commit after that. `recover --only b` from a later backup then exits with 0,
but brings `b` back as dropped, so it is deleted for good when its window ends.

Cause: the tombstone of `drop_unseen` has the time as its sequence number (history/src/checkpoint/adopt.rs), so it ends every
checkpoint that this id will ever have (`Checkpoint::ends`), also one with commits from after the drop.

Control: `b` is not given up meanwhile.
"""

from rig.by_url import must, say, serve
from rig.processes import stop
from rig.regions import BACKUP, make, state
from rig.script import CONTROL, verdict

old, new = serve("old"), serve("new")
for name in "ab":
    make(old, name)
must(old.url, "backup", "--to", BACKUP)
must(new.url, "recover", "--from", BACKUP, "--only", "a")
CONTROL or must(new.url, "drop", "b", "--forever", "--yes")
make(old, "b", 2)
must(old.url, "backup", "--to", BACKUP)
stop(old)
done = say(new.url, "recover", "--from", BACKUP, "--only", "b")
live, dropped = state(new)
verdict(done.returncode == 0 and live.get("b") != [[3]], f"exit {done.returncode}; live: {live}, dropped: {dropped}")
