#!/usr/bin/python3
"""After a trace callback is set, a plain BEGIN takes the name of an empty transaction before it, here readonly.

Promise: D65. Cause: Beginnings::take_unheard (5529ceae) ignores unnamed BEGINs. The control sets no callback.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db, other = connect("db", timeout=3), connect("db", timeout=1)
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); CREATE TABLE v(n); INSERT INTO t VALUES (1), (2), (3), (4)")
CONTROL or db.set_trace_callback(len)
got = [attempt(db, sql) for sql in ("BEGIN TRANSACTION readonly", "COMMIT", "BEGIN", "INSERT INTO u VALUES (1)", "COMMIT")]
verdict(any(map(failed, got)), f"the statements gave {got}")
