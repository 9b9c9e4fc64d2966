#!/usr/bin/python3
"""One machine of four has its date stepped 3 s ahead. Until the others have overruled it, `at=` the present lacks a commit
that it has acknowledged.

Cause: the step's later commits were put in doubt only once it was taken back. Control: the date is left alone.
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
sleep(25)  # the machines compare their clocks
C.owner("shop").shift(0 if CONTROL else 3)
sleep(4)
c.execute("INSERT INTO t VALUES(1)")
try:
    seen = one(connect("shop", "&at=" + to_iso(wall())), "SELECT count(*) FROM t")
except sqlite3.Error as error:
    seen = f"a refusal: {error}"
verdict(seen == 0, f"`at=` after a commit of one row gives {seen}")
