#!/usr/bin/python3
"""A loop's write is busy if another changes a full-text index that only an earlier, finished search has read.

Cause: FTS5 remembers the index's structure, so that search's reads are carried over. The control does not search.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db, other = connect("db"), connect("db")
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO t VALUES (1), (2), (3), (4)")
db.executescript("CREATE VIRTUAL TABLE v USING fts5(a); INSERT INTO v VALUES ('word')")
CONTROL or db.execute("SELECT * FROM v('word')").fetchall()
got = []
for row in db.execute("SELECT n FROM t"):
    got.append(attempt(db, "INSERT INTO u VALUES (?)", row))
    other.execute("INSERT INTO v VALUES ('word')")
verdict(any(map(failed, got)), f"the statements gave {got}")
