#!/usr/bin/python3
"""Of five machines, two are 40 days ahead. Two of the right ones lose power, and then one that is ahead restarts. It deletes
all of a history that is two minutes old, in a window of 30 days.

Breaks promise 4 ("fewer than half are wrong: collection deletes nothing early"). Cause: server/src/peers/members/heard.rs counts
only the machines that it has heard since its start. Control: none loses power.
"""

import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.processes import kill_tree
from rig.script import CONTROL, give_up, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0], d=[], e=[]))
a, b, c, d, e = C.machines
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
for row in range(20):
    db.execute("INSERT INTO t VALUES(?)", [row])
db.close()
pf("move", "shop", a.address)
sleep(8)
C.owner("shop") == a or give_up("the database has not moved")
a.shift(40 * 86400)
b.shift(40 * 86400)
sleep(15)
if not CONTROL:
    kill_tree(d.process)
    kill_tree(e.process)
sleep(15)
kill_tree(a.process)
a.start()
sleep(20)
pf("move", "shop", a.address)
sleep(30)
pf("gc", "shop")
a.shift(0)
b.shift(0)
if not CONTROL:
    d.start()
    e.start()
sleep(15)
try:
    seen = one(connect("shop", "&version=6"), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(seen != 5, f"with all dates right again, a version that is minutes old gives {seen} for 5 rows")
