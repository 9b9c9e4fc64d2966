#!/usr/bin/python3
"""The dates of all machines, and of the client, step 3 s ahead together, as when their time server is back.
For some seconds commits are still dated 3 s early. `at=` a time after the step then shows later commits, or is refused for good.

Cause: `date` overrules a step of over 2 s by the majority from before that step, until two newer reports have been read
(history/src/clock.rs). Only the times that the date then skips are put in doubt. Control: the dates are left alone.
"""

import sqlite3
from time import sleep

from rig.clocks import to_iso, wall
from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
databases = {"shop-" + it.name: connect("shop-" + it.name, timeout=20) for it in C.machines}
for machine, (name, db) in zip(C.machines, databases.items(), strict=True):
    db.execute("CREATE TABLE t(a)")
    pf("move", name, machine.address)
sleep(8)
shift, moments = 0, []
for _ in range(4):
    shift += 0 if CONTROL else 3
    for machine in C.machines:
        machine.shift(shift)
    for _ in range(25):
        for db in databases.values():
            db.execute("INSERT INTO t VALUES(1)")
        sleep(0.15)
        moments.append(wall() + shift * 1_000_000)
        sleep(0.15)
wrong, refused = [], 0
for rows, moment in enumerate(moments, 1):
    for name in databases:
        try:
            seen = one(connect(name, "&at=" + to_iso(moment)), "SELECT count(*) FROM t")
            wrong += [(rows, seen)] * (seen != rows)
        except sqlite3.Error:
            refused += 1
verdict(wrong or refused, f"of {3 * len(moments)} times {refused} are refused and {len(wrong)} wrong (rows, seen): {wrong[:4]}")
