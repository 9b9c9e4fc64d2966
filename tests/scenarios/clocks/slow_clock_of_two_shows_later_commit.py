#!/usr/bin/python3
"""Of two machines, one's date steps back by 5 minutes. A database fails over to it, has one commit and goes back, and the
date is put right. `at=` then shows that commit at times before it was made, with no error and for good.

Breaks promise 4 (when a date steps back to where it was, the times around misdated commits are refused).
Cause: `may_be` (history/src/clock.rs) drops the other machine's word if it is over 90 s ahead, as three machines would overrule
the clock at once. Two do not. The doubt that the takeover guesses ends where the manifest of an idle database was last saved.
Each machine has an uptime of its own, as real ones do. Control: the step is of 60 s.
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
    # The third machine has only etcd.
    before, _, after = open("cluster.toml").read().rpartition('"rc"\nserver = true')
    before and open("cluster.toml", "w").write(before + '"rc"\nserver = false' + after)
    boots.append(enter := machine.enter)
    machine.enter += f"unshare --time --boottime {1000 * len(boots)} --monotonic {1000 * len(boots)} "
    start(machine)
    machine.enter = enter


Machine.start = boot
C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
first, slow, _ = C.machines
db = connect("shop", timeout=10)
pf("create", "shop")
pf("move", "shop", first.address)
db.execute("CREATE TABLE t(a)")
sleep(40)
C.owner("shop") == first or give_up("the database has moved")
db.execute("SELECT * FROM t").fetchall()
slow.shift(-60 if CONTROL else -300)
kill_tree(first.process)
began = wall()
db.execute("INSERT INTO t VALUES(1)")
to_us(one(db, "PRAGMA pagefold_time")) < began - 5e6 or give_up("the commit has the right date")
first.start()
sleep(6)
pf("move", "shop", first.address)
C.owner("shop") == first or give_up("the database has not moved back")
slow.shift(0)
sleep(10)


def count(seconds):
    try:
        return one(connect("shop", "&at=" + to_iso(began - seconds * 1_000_000)), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return None


early = [seconds for seconds in range(2, 34, 2) if count(seconds)]
verdict(early, f"with all dates right again, `at=` shows a commit this many seconds before it was made: {early}")
