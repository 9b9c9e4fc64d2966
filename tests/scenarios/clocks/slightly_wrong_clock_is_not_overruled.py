#!/usr/bin/python3
"""One machine of four has its date 8 s ahead, and keeps it so. `at=` the present lacks a commit that it has acknowledged.

Cause: the others overrule a clock only if it is over a minute off (`MOST_DISAGREEMENT`, history/src/clock.rs), and a step
that has not been taken back puts in doubt only the times that it skipped. Control: the date is left alone.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster
from rig.script import CONTROL, verdict

C = Cluster()
c = connect("shop", timeout=5)
c.execute("CREATE TABLE t(a)")
C.owner("shop").shift(0 if CONTROL else 8)
sleep(15)
c.execute("INSERT INTO t VALUES(1)")
try:
    seen = one(connect("shop", "&at=" + to_iso(wall())), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(seen == 0, f"`at=` after a commit of one row gives {seen}")
