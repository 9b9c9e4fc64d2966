#!/usr/bin/python3
"""The command and a server of 5645dc8 (PREVIOUS) lift the fence of a completed promotion, and the source takes a commit.
This release's `promote` is then run again, and says "with every commit".

Cause: only the run that had taken the last commits looked whether the fence had held (recovery/src/region/promote.rs).
Control: the fence is not lifted.
"""

from lib import CONTROL, make, must, previous, say, serve, sync, using, verdict

with using(previous()):
    source = serve("source")
follower = serve("follower")
make(source, "shop")
sync(source, follower)
must(follower.url, "promote")
if not CONTROL:
    with using(previous()):
        must(source.url, "promote", "--follower-was-not-promoted")
    make(source, "shop", 2)
again = say(follower.url, "promote")
verdict((again.returncode == 0) != CONTROL, again.stdout + again.stderr)
