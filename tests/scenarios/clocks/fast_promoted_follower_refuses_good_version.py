#!/usr/bin/python3
"""After a promotion under a date that is 40 days ahead, a version of some seconds ago must open in a window of four minutes.

Control: the date is right.
"""

from rig.by_url import follow, must, names, rows, serve, write
from rig.clocks import wrong_clock
from rig.programs import free_address
from rig.script import CONTROL, need, verdict, wait_for

library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
source, follower = serve("east", free_address()).url, serve("west", free_address(), LD_PRELOAD=library).url
write(source, "shop", "CREATE TABLE t(x)"), must(source, "retention", "shop", "4m")
following = follow(source, follower)
need(wait_for(lambda: "shop" in names(follower)), following.said())
write(source, "shop", "INSERT INTO t VALUES (1)", "DELETE FROM t"), must(follower, "promote")
answer = rows(follower, "shop", "SELECT * FROM t", "&version=2")
verdict(answer != [[1]], f"the version gives {answer}")
