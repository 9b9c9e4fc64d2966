#!/usr/bin/python3
"""All three machines are stopped cleanly and started together, one with its date two minutes ahead. Though `status` has
succeeded for 3 s, so that it hears both others, nothing overrules it. Its commit is dated ahead and drags later ones along, so
once all dates are right `at=` the present lacks acknowledged commits, with no error. With BY=3456000 (40 days) `at=` is refused
for the next 40 days instead.

Breaks D32 and promise 4 ("a clock is over a minute off, and its server hears from two other machines: they overrule it"), B6.
Cause: server/src/clocks/trusted_clock.rs `compare` waits only if there are earlier reports, and a clean stop deletes them
(`Members::leave`). `keep_comparing` then needs two looks, 10 s apart, that both have the others. HOW=pause: an overruled
machine that has been paused for 62 s likewise goes by its own date as it wakes, since its evidence has lapsed. Control: the
same restart with the date left alone.
"""

import os
import signal
import sqlite3
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.script import CONTROL, give_up, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
a = C.machines[0]
c = connect("shop", timeout=30)
c.execute("CREATE TABLE t(a)")
by = 0 if CONTROL else int(os.environ.get("BY", 120))
if os.environ.get("HOW") == "pause":
    sleep(25)
    a.shift(by)
    sleep(2)
    a.signal_all(signal.SIGSTOP)
    sleep(62)
    a.signal_all(signal.SIGCONT)
else:
    for m in C.machines:
        m.process.terminate()
    for m in C.machines:
        m.process.wait()
    a.shift(by)
    for m in C.machines:
        m.start()
C.healthy(60) or give_up("no restart")
sleep(3)
print(pf("move", "shop", a.address).stderr, C.owner("shop").name)
c.execute("INSERT INTO t VALUES(1)")
lead = (to_us(one(c, "PRAGMA pagefold_time")) - wall()) / 1e6
a.shift(0)
sleep(2)
c.execute("INSERT INTO t VALUES(2)")
T = to_iso(wall())
sleep(5)
try:
    seen = one(connect("shop", "&at=" + T), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "refused"
verdict(seen != 2, f"the commit was dated {lead:.0f} s ahead; `at=` after both commits has {seen} of 2 rows")
