#!/usr/bin/python3
"""With `writers=many`, a job that walks a query and commits in batches is busy, though other writers have committed nothing.

Cause: its file is padded, and the owner renumbers the first batch's new pages. In the control no writers have overlapped.
"""

from rig.connections import attempt, failed, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db = connect("db")
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO t VALUES (1), (2), (3), (4)")
CONTROL or overlap(connect("db"), connect("db"))
db.execute("BEGIN IMMEDIATE")
cursor = db.execute("SELECT n FROM t")
got = [attempt(db, sql) for sql in ("INSERT INTO u VALUES (zeroblob(9000))", "COMMIT", "BEGIN IMMEDIATE")]
verdict(any(map(failed, got)), f"the statements gave {got}")
