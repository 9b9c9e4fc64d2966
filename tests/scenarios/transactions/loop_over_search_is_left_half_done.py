#!/usr/bin/python3
"""A loop over an FTS5 query (or an R-tree's) is busy halfway once another has grown an unrelated table.

Promise: compatibility.md, Open cursors. Cause: Host::refit refuses beside a statement with no text, as the module's blob is.
The control reads an ordinary table.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db, other = connect("db", timeout=3), connect("db", timeout=1)
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); CREATE TABLE v(n); INSERT INTO t VALUES (1), (2), (3), (4)")
other.executescript("CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f SELECT 'w' FROM t")
got = []
for row in db.execute("SELECT n FROM t" if CONTROL else "SELECT rowid FROM f('w')"):
    other.execute("INSERT INTO v VALUES (zeroblob(9000))")
    got.append(attempt(db, "INSERT INTO u VALUES (?)", row))
verdict(any(map(failed, got)), f"the statements gave {got}")
