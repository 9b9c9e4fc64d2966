#!/usr/bin/python3
"""Of three machines, the owner's date steps ahead by 10 s. It commits for 5 s, and all lose power before it is overruled.
They are back 20 s later. `at=` then lacks acknowledged commits, with no error and for good.

Breaks promise 4 ("the times between the date of a commit that it has misdated and theirs are refused").
Cause: `note_dispute` (history/src/steps.rs) notes nothing if the database has measured the step, since that "has its own doubt".
But that doubt has only the times that were skipped, and the commits are dated after those. Only a step back would add the rest.
Each machine has an uptime of its own, as real ones do. Control: the owner lives until it has been overruled.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster, Machine
from rig.processes import kill_tree
from rig.script import CONTROL, give_up, verdict

start, boots = Machine.start, []


def boot(machine):
    boots.append(enter := machine.enter)
    machine.enter += f"unshare --time --boottime {1000 * len(boots)} --monotonic {1000 * len(boots)} "
    start(machine)
    machine.enter = enter


Machine.start = boot
C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
sleep(15)
owner = C.owner("shop")
owner.shift(10)
began = wall()
for row in range(10):
    sleep(0.5)
    db.execute("INSERT INTO t VALUES(?)", [row])
saved = wall()
to_us(one(db, "PRAGMA pagefold_time")) > saved + 8e6 or give_up("the last commit has the right date")
db.close()
CONTROL and sleep(25)
for machine in C.machines:
    kill_tree(machine.process)
owner.shift(0)
sleep(20)
for machine in C.machines:
    machine.start()
C.healthy(40) or give_up("no restart")


def count(seconds):
    try:
        return one(connect("shop", "&at=" + to_iso(saved + seconds * 1_000_000)), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return None


found = {seconds: count(seconds) for seconds in range(1, 15)}
wrong = {seconds: rows for seconds, rows in found.items() if rows not in (None, 10)}
verdict(wrong, f"so many seconds after the last of 10 rows was acknowledged, `at=` gives so many rows: {wrong}")
