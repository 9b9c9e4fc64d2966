#!/usr/bin/python3
"""A machine's date steps ahead by 40 s, and a database comes to it before it is overruled. One commit is dated 40 s late. All
machines lose power for 45 s, and boot with the right date. `at=` then lacks that commit, with no error and for good.

Breaks promise 4 (the times around misdated commits are refused), B6 and D114.
Cause: at a takeover `Steps::look` (history/src/steps.rs) takes a date that is ahead for downtime, though this server has
measured the step (`Reading::stepped`). So the commit is logged with no doubt. Only an owner that looks before that date has
come can still notice (`note_misdating`). Each machine has an uptime of its own, as real ones do. Control: the date is left alone.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster, Machine, pf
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
first = C.owner("shop")
fast = next(it for it in C.machines if it != first)
sleep(15)
CONTROL or fast.shift(40)
pf("move", "shop", fast.address)
db.execute("INSERT INTO t VALUES(1)")
saved = wall()
CONTROL or to_us(one(db, "PRAGMA pagefold_time")) > saved + 30e6 or give_up("the commit has the right date")
db.close()
for machine in C.machines:
    kill_tree(machine.process)
fast.shift(0)
sleep(45)
for machine in C.machines:
    machine.start()
C.healthy(40) or give_up("no restart")


def count(seconds):
    try:
        return one(connect("shop", "&at=" + to_iso(saved + seconds * 1_000_000)), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return None


late = [seconds for seconds in range(3, 40, 3) if count(seconds) == 0]
verdict(late, f"with all dates right again, `at=` lacks a commit this many seconds after it was acknowledged: {late}")
