#!/usr/bin/python3
"""A follower whose date is 40 days ahead, and whose upgrade is not complete, must keep a database that its source drops.

Its one old server has crashed, so only this release runs. Control: the date is right.
"""

import time

from rig.by_url import follow, must, names, rows, say, serve, write
from rig.clocks import wrong_clock
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import free_address, previous, using
from rig.script import CONTROL, TMP, need, verdict, wait_for

library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
source, stores = serve("east", free_address()).url, ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
with using(previous()):
    old = serve("old", free_address(), *stores, LD_PRELOAD=library)
follower = serve("new", free_address(), *stores, LD_PRELOAD=library).url
time.sleep(2), kill_tree(old), time.sleep(8)
for name in "shop", "wiki":
    write(source, name, "CREATE TABLE t AS SELECT 1")
following = follow(source, follower)
need(wait_for(lambda: names(follower) == ["shop", "wiki"]), following.said())
time.sleep(4), need("upgrade" in say(follower, "status").stdout, "the upgrade is complete")
must(source, "drop", "shop"), time.sleep(3)
must(follower, "promote"), say(follower, "undrop", "shop"), time.sleep(5)
set_ahead(0), time.sleep(2), say(follower, "undrop", "shop")
answer = rows(follower, "shop", "SELECT * FROM t", "&mode=ro")
verdict(answer != [[1]], f"seconds after its drop, the database gives {answer}")
