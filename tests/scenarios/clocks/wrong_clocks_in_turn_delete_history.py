#!/usr/bin/python3
"""Of three machines, never more than one has a wrong date. One is 40 days ahead and is put right, and half a second later the
owner's goes as far ahead. The owner then collects all of a history that is a minute old, in a window of 30 days, for good.
It takes a count of the owner's, which comes every 10 s, before that has read the other's next report. So this tries six times.

Breaks promise 4 ("one clock is wrong, for however long: collection deletes nothing early"), B7 and D32.
Cause: a word is counted on until the next report is read (server/src/peers/members/heard.rs), and `keep_counting`
(server/src/clocks/trusted_clock.rs) has `second` take it for certain, though the wall clock has stepped since it was heard.
Control: 10 s lie between the two.
"""

import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster
from rig.script import CONTROL, give_up, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
for row in range(20):
    db.execute("INSERT INTO t VALUES(?)", [row])
db.close()
sleep(5)
owner = C.owner("shop")
other = next(it for it in C.machines if it != owner)


def look():
    try:
        return one(connect("shop", "&version=6"), "SELECT count(*) FROM t")
    except sqlite3.Error:
        return "a refusal"


for _ in range(3 if CONTROL else 6):
    other.shift(40 * 86400)
    sleep(6.5)
    other.shift(0)
    sleep(10 if CONTROL else 0.5)
    owner.shift(40 * 86400)
    sleep(7.7)
    owner.shift(0)
    sleep(1)
C.owner("shop") == owner or give_up("the database has moved")
sleep(8)
seen = look()
verdict(seen != 5, f"with all dates right again, a version that is under two minutes old gives {seen} for 5 rows")
