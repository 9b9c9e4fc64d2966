#!/usr/bin/python3
"""Two of four machines have their dates 5 s ahead. The two right clocks are overruled, so `at=` is wrong on all four.

Cause: of an even number, the upper middle one counts as the majority's (history/src/clock.rs, `compare_within`), though a tie
is none. That used to matter only beyond a minute. Control: one machine is ahead.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster
from rig.script import CONTROL, give_up, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0], d=[]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
owner = C.owner("shop")
for machine in [it for it in C.machines if it != owner][: 1 if CONTROL else 2]:
    machine.shift(5)
sleep(35)
db.execute("INSERT INTO t VALUES(1)")
moment = wall() + 2_000_000
sleep(7)
C.owner("shop") == owner or give_up("the database has moved")
try:
    seen = one(connect("shop", "&at=" + to_iso(moment)), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(seen == 0, f"on an owner whose clock is right, `at=` 2 s after a commit of one row gives {seen}")
