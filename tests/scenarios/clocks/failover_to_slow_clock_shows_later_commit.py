#!/usr/bin/python3
"""A machine's date steps back by 40 s, and an idle database fails over to it before it is overruled. One commit is dated 40 s
early. The database moves on, and the date is put right. `at=` then shows that commit at times before it was made, for good.

Breaks promise 4 (when a date steps back to where it was, the times around misdated commits are refused), B6 and D114.
Cause: at a takeover `Steps::look` (history/src/steps.rs) estimates a step back from the time that the manifest saved, which is
old if the database was idle, though this server has measured the step (`Reading::stepped`). So the doubt is too short, or
missing. The next owner takes the way forward for downtime, and `leave_course` mends only measured steps.
Each machine has an uptime of its own, as real ones do. Control: the date is left alone.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster, Machine, pf
from rig.processes import kill_tree
from rig.script import CONTROL, give_up, verdict

start = Machine.start


def start_with_own_uptime(machine):
    enter, uptime = machine.enter, 1000 * int(machine.ip[-1])
    machine.enter += f"unshare --time --boottime {uptime} --monotonic {uptime} "
    start(machine)
    machine.enter = enter


Machine.start = start_with_own_uptime
C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
# So many that some fail over to the slow machine.
names = [f"shop{n}" for n in range(12)]
dbs = {name: connect(name, timeout=10) for name in names}
first, slow, third = C.machines
for name, db in dbs.items():
    db.execute("CREATE TABLE t(a)")
    pf("move", name, first.address)
sleep(50)
CONTROL or slow.shift(-40)
kill_tree(first.process)
began, leads = wall(), {}
for name, db in dbs.items():
    db.execute("INSERT INTO t VALUES(1)")
    leads[name] = (to_us(one(db, "PRAGMA pagefold_time")) - wall()) / 1e6
CONTROL or min(leads.values()) < -30 or give_up("no commit was made on the slow machine")
name = min(leads, key=leads.get)
pf("move", name, third.address)
C.owner(name) == third or give_up("the database has not moved")
slow.shift(0)
sleep(15)


def count(name, seconds):
    try:
        return one(connect(name, "&at=" + to_iso(began - seconds * 1_000_000)), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return None


early = [seconds for seconds in range(3, 40, 3) if count(name, seconds)]
verdict(early, f"with all dates right again, `at=` shows a commit this many seconds before it was made: {early}")
