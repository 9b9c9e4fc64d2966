#!/usr/bin/python3
"""All three machines' dates step 40 days ahead for a minute, as when their one time server is wrong. A history that is two
minutes old, in a window of 30 days, is deleted. Control: the dates stay right.

Breaks promise 4. Cause: dates that most machines showed advanced the time by which collection goes.
"""

import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
for row in range(20):
    db.execute("INSERT INTO t VALUES(?)", [row])
db.close()
sleep(10)
for machine in C.machines:
    machine.shift(0 if CONTROL else 40 * 86400)
sleep(50)
pf("gc", "shop")
# The operator's machine has the same time server.
for option in [], ["--purge"]:
    pf("gc", "shop", *option, LD_PRELOAD=C.machines[0].clock)
for machine in C.machines:
    machine.shift(0)
sleep(15)
try:
    seen = one(connect("shop", "&version=6"), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(seen != 5, f"with all dates right again, a version that is minutes old gives {seen} for 5 rows")
