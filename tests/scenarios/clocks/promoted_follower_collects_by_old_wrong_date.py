#!/usr/bin/python3
"""A follower whose date was 40 days ahead for its first seconds must keep the window after a promotion, over a window later.

Control: its date is right from the start.
"""

import time

from rig.by_url import follow, must, names, rows, serve, write
from rig.clocks import wrong_clock
from rig.programs import free_address
from rig.script import CONTROL, need, verdict, wait_for

WINDOW = 25
library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
source, follower = serve("east", free_address()).url, serve("west", free_address(), LD_PRELOAD=library).url
write(source, "shop", "CREATE TABLE t(x)"), must(source, "retention", "shop", f"{WINDOW}s")
following = follow(source, follower)
need(wait_for(lambda: "shop" in names(follower)), following.said())
time.sleep(2), set_ahead(0), time.sleep(WINDOW + 3)
written = time.time()
write(source, "shop", "INSERT INTO t VALUES (randomblob(100000))", "DELETE FROM t")
must(follower, "promote"), must(follower, "gc", "shop")
answer, age = rows(follower, "shop", "SELECT length(x) FROM t", "&version=2"), time.time() - written
verdict(answer != [[100000]] and age < WINDOW, f"a version that was replaced {age:.0f} s ago gives {answer}")
