#!/usr/bin/python3
"""A loop's write is busy if another changes a table that only an earlier, finished query has read.

Promise: compatibility.md, Open cursors. Cause: Idle::begin carries the earlier read set over, and position_for_refit sends it.
The control has no earlier query.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db, other = connect("db", timeout=3), connect("db", timeout=1)
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); CREATE TABLE v(n); INSERT INTO t VALUES (1), (2), (3), (4)")
CONTROL or db.execute("SELECT count(*) FROM v").fetchall()
got = []
for row in db.execute("SELECT n FROM t"):
    other.execute("INSERT INTO v VALUES (1)")
    got.append(attempt(db, "INSERT INTO u VALUES (?)", row))
verdict(any(map(failed, got)), f"the statements gave {got}")
