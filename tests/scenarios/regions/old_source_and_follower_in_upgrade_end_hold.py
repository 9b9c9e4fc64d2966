#!/usr/bin/python3
"""A follower in the middle of an upgrade, whose date is 40 days ahead, must keep a later hold from a source of the last release.

Such a source sends no count, and without a runtime the copy has none of its own. Control: the date is right.
"""

import time

from rig.by_url import follow, must, names, pf, rows, say, serve, write
from rig.clocks import wrong_clock
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import free_address, previous, using
from rig.script import CONTROL, TMP, need, verdict, wait_for

library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
stores = ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
with using(previous()):
    source = serve("east", free_address()).url
    old = serve("old", free_address(), *stores, LD_PRELOAD=library)
new = serve("new", free_address(), *stores, LD_PRELOAD=library)
follower = new.url
write(source, "shop", "CREATE TABLE t(x)")
following = follow(source, follower)
need(wait_for(lambda: "shop" in names(follower)), following.said())
need(wait_for(lambda: pf(follower, "move", "shop", new.address).returncode == 0), "the database did not move")
must(source, "hold", "shop", "--until", "+10d"), must(source, "retention", "shop", "3s")
write(source, "shop", "INSERT INTO t VALUES ('evidence')", "DELETE FROM t"), time.sleep(5)
kill_tree(following)
must(follower, "promote", "--source-is-down", "--accept-two-histories")
is_held = "not held" not in say(follower, "hold", "shop").stdout
time.sleep(4), must(follower, "gc", "shop")
need(new.address in must(follower, "info", "shop"), "the old server has the database")
set_ahead(0), time.sleep(2)
answer = rows(follower, "shop", "SELECT * FROM t", "&version=2")
verdict(answer != [["evidence"]], f"it was held: {is_held}. With the date put right, the held version gives {answer}")
