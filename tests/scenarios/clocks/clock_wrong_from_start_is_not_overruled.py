#!/usr/bin/python3
"""Of four machines, one starts with its date 5 s ahead and one with it 5 s behind. Their commits keep getting those dates.

Cause: only a clock that was over a minute off was overruled (history/src/clock.rs). Control: the dates are right.
"""

import sqlite3
from time import monotonic as mono
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, give_up, verdict

SECOND = 1_000_000
C = Cluster(shifts={} if CONTROL else dict(b=5, c=-5), groups=dict(a=[0], b=[0], c=[0], d=[]))


def is_exact(machine, name):
    """Whether `at=` has a commit a second after it was made, and lacks it a second before."""
    db = connect(name, timeout=5)
    db.execute("CREATE TABLE t(a)")
    # Until it is overruled, the one that is ahead takes the other's reports for old.
    any(pf("move", name, machine.address).returncode == 0 or sleep(1) for _ in range(60)) or give_up("it was not moved")
    sleep(4)
    before = wall() - SECOND
    db.execute("INSERT INTO t VALUES(1)")
    after = wall() + SECOND
    print(name, "at", to_iso(wall()), "is dated", one(db, "PRAGMA pagefold_time"), flush=True)
    sleep(3)
    try:
        return [one(connect(name, "&at=" + to_iso(it)), "SELECT count(*) FROM t") for it in (before, after)] == [0, 1]
    except sqlite3.Error:
        return False


wrong, until = C.machines[1:3], mono() + 90
while wrong and mono() < until:
    wrong = [it for it in wrong if not is_exact(it, f"shop{it.name}{mono():.0f}")]
verdict(bool(wrong), f"`at=` is still not exact on the machines {[it.name for it in wrong]}")
