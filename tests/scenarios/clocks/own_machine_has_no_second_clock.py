#!/usr/bin/python3
"""One machine of four is a second ahead, and the writer runs on it. `at=` the present must not lack an acknowledged commit.

That is too little for the others to overrule it, so their clocks have to dispute the commit's time. Control: the date is right.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, need, verdict, wait_for

C = Cluster(shifts={"b": 0 if CONTROL else 1})
machine = C.machines[1]


def write(sql):
    open("step.sql", "w").write(sql)
    done = pf("sql", "shop", "step.sql", LD_PRELOAD=machine.clock)
    need(done.returncode == 0, done.stderr)


pf("create", "shop"), write("CREATE TABLE t(a)")
need(wait_for(lambda: pf("move", "shop", machine.address).returncode == 0), "the database did not move")
sleep(10)
lacking = 0
for rows in range(1, 6):
    sleep(2)
    write("INSERT INTO t VALUES(1)")
    try:
        lacking += one(connect("shop", "&at=" + to_iso(wall())), "SELECT count(*) FROM t") < rows
    except sqlite3.Error:
        need(not CONTROL, "a time was refused with every clock right")
verdict(lacking, f"{lacking} of 5 snapshots at the present lack the last commit")
