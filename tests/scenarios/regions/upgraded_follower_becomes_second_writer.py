#!/usr/bin/python3
"""Two regions of 5645dc8 are upgraded, and their ties do not change after that. The follower then loses its commit store.
`recover`, which second-region.md now prescribes there, exits with 0 and makes it a second writer.
Control: this release has tied them. Promise: D98. Cause: only a change of the ties, as at the start of `follow`, stores them.
"""

import time

from rig.by_url import elsewhere, must, say, serve
from rig.processes import stop
from rig.regions import lose, make, sync
from rig.script import verdict
from rig.stored import stored


def start():
    return serve("source", "127.0.0.1:7601"), serve("follower", "127.0.0.1:7602")


def tie():
    source, follower = start()
    make(source, "shop")
    sync(source, follower)
    must(follower.url, "gc", "shop")
    stop(source), stop(follower)


stored(tie, "source", "follower")
source, follower = start()
time.sleep(70)
follower = lose(follower, "follower")
say(follower.url, "recover", "--yes")
answer = elsewhere(follower.url, "shop", "INSERT INTO t VALUES (4)")
verdict(answer == [], f"the follower, which was never promoted, answers a write with {answer!r}")
