#!/usr/bin/python3
"""A follower that was set up with its date 40 days ahead must keep a hold of 10 days that its source places later.

Control: its date is right.
"""

import time

from rig.by_url import follow, must, names, pf, rows, say, serve, write
from rig.clocks import wrong_clock
from rig.programs import free_address
from rig.script import CONTROL, need, verdict, wait_for

library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
source, follower = serve("east", free_address()).url, serve("west", free_address(), LD_PRELOAD=library).url
write(source, "shop", "CREATE TABLE t(x)")
following = follow(source, follower)
need(wait_for(lambda: "shop" in names(follower)), following.said())
must(source, "hold", "shop", "--until", "+10d"), must(source, "retention", "shop", "3s")
write(source, "shop", "INSERT INTO t VALUES ('evidence')", "DELETE FROM t"), time.sleep(10)
is_held = "not held" not in say(follower, "hold", "shop").stdout
pf(follower, "gc", "shop"), set_ahead(0), time.sleep(2)
must(follower, "promote")
answer = rows(follower, "shop", "SELECT * FROM t", "&version=2")
verdict(not is_held or answer != [["evidence"]], f"the follower was held: {is_held}. The held version gives {answer}")
