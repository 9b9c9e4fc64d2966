#!/usr/bin/python3
"""Beside an attached database that is still empty, `COMMIT` is refused if a trace callback was set just before it.

Cause: `BEGIN IMMEDIATE` makes page 1 there, and only the start of a `COMMIT` that is heard can ask whether that is all. So it is
taken to write two databases. Nothing is saved. The control sets the callback before the transaction.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db = connect("db")
db.executescript("CREATE TABLE t(n); ATTACH 'file:empty?vfs=pagefold' AS empty")
CONTROL and db.set_trace_callback(len)
db.executescript("BEGIN IMMEDIATE; INSERT INTO t VALUES (1)")
CONTROL or db.set_trace_callback(len)
outcome = attempt(db, "COMMIT")
verdict(failed(outcome), f"the COMMIT gave {outcome}")
