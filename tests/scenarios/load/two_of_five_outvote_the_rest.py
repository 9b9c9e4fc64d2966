#!/usr/bin/python3
"""Of five machines, two are 40 days ahead, and are overruled. Two of the right ones then lose power. A later `gc`, which
only spares the wait for the next collection, deletes all of a history that is a minute old, in a window of 30 days.

Breaks promise 4 ("one clock is wrong, or fewer than half are, for however long: collection deletes nothing early").
Cause: `Heard::take` (server/src/peers/members/heard.rs) forgets a machine after 10 s of silence, and `reached` and `times` take
the majority of those that are left, though this server has itself counted that 40 days have not passed. Control: none loses
power.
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
verdict(seen != 5, f"with all dates right again, a version that is under two minutes old gives {seen} for 5 rows")
