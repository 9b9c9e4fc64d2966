#!/usr/bin/python3
"""Two of five machines have their dates ahead for a minute, by 90 days and by a year. The other three overrule both. Yet the
history of a database that is held for 20 more days is collected, and one that has just been dropped is deleted for good.

Breaks D46 (no clock can shorten a hold or collect under it), D45, D32 and promise 4.
Cause: that of overruled_clocks_delete_history. `second` (history/src/clock.rs) takes an overruled wall clock for certain, if
any one other machine is as far ahead. Control: only the owner's date is ahead.
"""

import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, give_up, verdict

DAY = 86400
C = Cluster(groups=dict(a=[0], b=[0], c=[0], d=[], e=[]))
owner, other = C.machines[:2]
for name in "held", "dropped":
    db = connect(name, timeout=10)
    db.execute("CREATE TABLE t(a)")
    for row in range(20):
        db.execute("INSERT INTO t VALUES(?)", [row])
    db.close()
    pf("move", name, owner.address)
if pf("hold", "held", "--until", "+20d").returncode or pf("drop", "dropped").returncode:
    give_up("no hold or no drop")
sleep(8)
owner.shift(90 * DAY)
CONTROL or other.shift(365 * DAY)
sleep(70)
owner.shift(0)
other.shift(0)
sleep(12)
try:
    seen = one(connect("held", "&version=6"), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
is_back = pf("undrop", "dropped").returncode == 0
verdict(seen != 5 or not is_back, f"a held version gives {seen} for 5 rows, and `undrop` {'works' if is_back else 'fails'}")
