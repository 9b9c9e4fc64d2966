#!/usr/bin/python3
"""The command and a server of 5645dc8 lift the fence of a completed promotion, and the source takes a commit. Both regions
are upgraded. This release's `promote` is then run again, and says "with every commit".

Cause: only the run that had taken the last commits looked whether the fence had held (recovery/src/region/promote.rs).
Control: the fence is not lifted.
"""

from rig.by_url import must, say, serve
from rig.processes import stop
from rig.regions import make, sync
from rig.script import CONTROL, verdict
from rig.stored import stored


def start():
    return serve("source", "127.0.0.1:7601"), serve("follower", "127.0.0.1:7602")


def promote():
    source, follower = start()
    make(source, "shop")
    sync(source, follower)
    must(follower.url, "promote")
    if not CONTROL:
        must(source.url, "promote", "--follower-was-not-promoted")
        make(source, "shop", 2)
    stop(source), stop(follower)


stored(promote, "source", "follower")
again = say(start()[1].url, "promote")
is_told = again.returncode != 0 and "fence was lifted" in again.stderr
verdict(again.returncode != 0 if CONTROL else not is_told, again.stdout + again.stderr)
