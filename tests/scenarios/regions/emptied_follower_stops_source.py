#!/usr/bin/python3
"""The follower loses its commit store and starts again. The source must go on taking writes, since `follow` runs and reaches it.

See journal/bugs/emptied-follower-stops-source.md. Control: the follower restarts with its commit store.
"""

import time

from rig.by_url import follow, say, serve
from rig.processes import kill_tree
from rig.regions import caught_up, lose, regions, takes_writes
from rig.script import CONTROL, give_up, need, verdict, wait_for

source, follower = regions("shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
if CONTROL:
    kill_tree(follower)
    follower = serve("follower", follower.address)
else:
    follower = lose(follower, "follower")
time.sleep(16)
need(following.poll() is None, "`follow` has ended: " + following.said()[-500:])
has_stopped = not wait_for(lambda: takes_writes(source), 8)
say(source.url, "status")
verdict(has_stopped, "whether a fault of the follower alone has stopped the source's writes")
