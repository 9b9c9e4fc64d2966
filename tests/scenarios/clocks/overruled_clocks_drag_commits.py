#!/usr/bin/python3
"""Two of five machines have their dates ahead, by two minutes and by an hour. The other three overrule both at once. Yet the
owner's commits are soon dated two minutes ahead, so `at=` lacks acknowledged commits, with no error and for good. Three machines
do the same if one's date goes wrong within seconds of another's being put right, since the old report still counts.

Breaks promise 4 ("if most agree, they overrule it: at once if it is over a minute off"; a doubtful time is refused), B6 and D114.
Cause: `keep_counting` (server/src/clocks/trusted_clock.rs) gives `second` the *latest* of the other machines' times, and that
takes `min(time, wall)` for certain though the wall clock is overruled (history/src/clock.rs). Collection's time follows, and so
does `sure_time`. The next watermark (history/src/checkpoint/owner.rs) spends that time, which drags the commits along. No doubt
is noted, since `stamp` and `note_misdating` go by `date.max(believed)`. Control: only the owner's date is ahead.
"""

import sqlite3
from time import monotonic as mono
from time import sleep

from rig.clocks import to_iso, to_us, wall
from rig.connections import connect, one
from rig.machines import Cluster
from rig.script import CONTROL, give_up, verdict

C = Cluster(groups=dict(a=[0], b=[0], c=[0], d=[], e=[]))
db = connect("shop", timeout=10)
db.execute("CREATE TABLE t(a)")
sleep(12)
owner = C.owner("shop")
other = next(it for it in C.machines if it != owner)
owner.shift(120)
CONTROL or other.shift(3600)
until, rows, lead = mono() + 45, 0, 0
while mono() < until and lead < 10:
    sleep(0.5)
    db.execute("INSERT INTO t VALUES(1)")
    rows, lead = rows + 1, (to_us(one(db, "PRAGMA pagefold_time")) - wall()) / 1e6
C.owner("shop") == owner or give_up("the database has moved")
owner.shift(0)
other.shift(0)
sleep(12)
db.execute("INSERT INTO t VALUES(1)")
moment = to_iso(wall())
sleep(3)
try:
    seen = one(connect("shop", "&at=" + moment), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(
    lead > 10 or seen not in (rows + 1, "a refusal"),
    f"commit {rows} was dated {lead:.0f} s ahead; with all dates right again, `at=` gives {seen} for {rows + 1} rows",
)
