#!/usr/bin/python3
"""In plain mode, or with both a progress handler and an authorizer of the application's, the first transaction after a trace
callback is set can ignore its name.

Cause: the extension has no hook left, and BEGIN makes no call to the file. The control has no authorizer.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db = connect("db")
db.execute("CREATE TABLE t(n)")
db.set_progress_handler(int, 1000), CONTROL or db.set_authorizer(lambda *_: 0)
db.set_trace_callback(len), db.executescript("BEGIN TRANSACTION readonly")
verdict(not failed(attempt(db, "INSERT INTO t VALUES (1)")), "a transaction named readonly may write")
