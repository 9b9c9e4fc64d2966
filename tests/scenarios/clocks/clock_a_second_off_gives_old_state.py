#!/usr/bin/python3
"""One machine of four has its date a second ahead. `at=` the present lacks a commit that it has acknowledged.

Cause: the others overrule only a clock that is over 2 s off (`TOLERANCE`, history/src/clock.rs), since their word takes time to
come. See journal/doubtful-times.md. Control: the date is right.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, verdict

C = Cluster(shifts={"b": 0 if CONTROL else 1})
c = connect("shop", timeout=20)
c.execute("CREATE TABLE t(a)")
pf("move", "shop", C.machines[1].address)
lacking = 0
for rows in range(1, 6):
    sleep(2)
    c.execute("INSERT INTO t VALUES(1)")
    try:
        lacking += one(connect("shop", "&at=" + to_iso(wall())), "SELECT count(*) FROM t") < rows
    except sqlite3.Error:
        pass
verdict(lacking, f"{lacking} of 5 snapshots at the present lack the last commit")
