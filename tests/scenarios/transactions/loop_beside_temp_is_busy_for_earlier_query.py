#!/usr/bin/python3
"""With `temp` open, a loop's write is busy if another changes a table that only an earlier, finished query has read.

Cause: SQLite may have kept that query's pages, so the read set is carried over. The control has no temporary table.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db, other = connect("db"), connect("db")
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); CREATE TABLE v(n); INSERT INTO t VALUES (1), (2), (3), (4)")
CONTROL or db.execute("CREATE TEMP TABLE scratch(n)")
db.execute("SELECT count(*) FROM v").fetchall()
got = []
for row in db.execute("SELECT n FROM t"):
    got.append(attempt(db, "INSERT INTO u VALUES (?)", row))
    other.execute("INSERT INTO v VALUES (1)")
verdict(any(map(failed, got)), f"the statements gave {got}")
