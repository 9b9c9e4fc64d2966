#!/usr/bin/python3
"""One machine of four has its date an hour ahead, and the other three are exact. They overrule it, but it then dates its
commits one to several seconds before any clock's time. So `at=T` shows, for good and with no error, rows that were written
after T: a `restore --at` to just before a mistake has the mistake. Meanwhile `at=` the present is refused as "in the future".

Breaks B6, B7, D32, D114 (refused, and never wrong). Cause: history/src/clock.rs `compare_with` takes the middle one of the
other servers' last heartbeats for the present, though they are up to 3 s old when sampled, and the sample up to 3 s older still
(server/src/clocks/trusted_clock.rs). `date()` counts on from that, and nothing is marked as doubtful. Control: the date is left
alone.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster
from rig.script import CONTROL, verdict

C = Cluster()
c = connect("shop", timeout=5)
c.execute("CREATE TABLE t(made)")
sleep(25)  # the machines compare their clocks
C.owner("shop").shift(0 if CONTROL else 3600)
sleep(2)
rows = []
for i in range(20):
    before = wall()
    sleep(0.2)
    c.execute("INSERT INTO t VALUES(?)", [i])
    rows.append((before, i, (wall() - to_us(one(c, "PRAGMA pagefold_time"))) / 1e6))
    sleep(1)


def at(t):
    try:
        return one(connect("shop", "&at=" + to_iso(t)), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return None


for m in C.machines:
    m.shift(0)
sleep(2)
wrong = [(n, at(t)) for t, n, _ in rows if at(t) not in (n, None)]
print([round(x[2], 1) for x in rows])
verdict(
    wrong,
    (
        f"commits are dated up to {max(x[2] for x in rows):.1f} s early; {len(wrong):.0f} of 20 snapshots have rows that "
        f"were written after their time (had, shows): {wrong[:3]}"
    ),
)
