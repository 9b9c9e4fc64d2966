#!/usr/bin/python3
"""A follower whose upgrade is not complete, and whose date was ahead only at first, must keep the window after a promotion.

Its one old server has crashed, so only this release runs. Control: the date is right from the start.
"""

import time

from rig.by_url import follow, must, names, rows, serve, write
from rig.clocks import wrong_clock
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import free_address, previous, using
from rig.script import CONTROL, TMP, need, verdict, wait_for

WINDOW = 25
library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
source, stores = serve("east", free_address()).url, ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
with using(previous()):
    old = serve("old", free_address(), *stores, LD_PRELOAD=library)
follower = serve("new", free_address(), *stores, LD_PRELOAD=library).url
time.sleep(2), kill_tree(old), time.sleep(8)
write(source, "shop", "CREATE TABLE t(x)"), must(source, "retention", "shop", f"{WINDOW}s")
following = follow(source, follower)
need(wait_for(lambda: "shop" in names(follower)), following.said())
time.sleep(2), set_ahead(0), time.sleep(WINDOW + 3)
written = time.time()
write(source, "shop", "INSERT INTO t VALUES (randomblob(100000))", "DELETE FROM t")
must(follower, "promote"), must(follower, "gc", "shop")
age = time.time() - written
must(follower, "retention", "shop", "1d")
answer = rows(follower, "shop", "SELECT length(x) FROM t", "&version=2")
need(age < WINDOW, "the machine is too slow")
verdict(answer != [[100000]], f"after a collection {age:.0f} s into its window, a version gives {answer}")
