#!/usr/bin/python3
"""Two of five machines have their dates ahead for under a minute, one by 40 days and one by a year. The other three overrule
both at once. Yet the owner collects all of a history that is a minute old, in a window of 30 days. It is gone for good.

Breaks promise 4 (a majority overrules a wrong clock; collection goes by time that has been seen to pass, "or that two machines
agree on", and these are 325 days apart), B7 and D32.
Cause: `keep_counting` (server/src/clocks/trusted_clock.rs) gives `second` the *latest* of the other machines' times, and that
takes `min(time, wall)` for certain though the wall clock is overruled (history/src/clock.rs). Control: only the owner's date is
ahead.
"""

import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, give_up, verdict

DAY = 86400
C = Cluster(groups=dict(a=[0], b=[0], c=[0], d=[], e=[]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
for row in range(20):
    db.execute("INSERT INTO t VALUES(?)", [row])
db.close()
sleep(12)
owner = C.owner("shop")
other = next(it for it in C.machines if it != owner)
owner.shift(40 * DAY)
CONTROL or other.shift(365 * DAY)
sleep(55)
C.owner("shop") == owner or give_up("the database has moved")
owner.shift(0)
other.shift(0)
sleep(15)
try:
    seen = one(connect("shop", "&version=6"), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
print(pf("info", "shop").stdout)
verdict(seen != 5, f"with all dates right again, a version that is 90 s old gives {seen} for 5 rows")
