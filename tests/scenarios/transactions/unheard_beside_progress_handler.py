#!/usr/bin/python3
"""With a progress handler of the application's, the first transaction after a trace callback is set can ignore its name.

Cause: both of the extension's hooks have been replaced, and BEGIN makes no call to the file. The control sets no handler.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
db = connect("db")
db.execute("CREATE TABLE t(n)")
CONTROL or db.set_progress_handler(int, 1000)
db.set_trace_callback(len), db.executescript("BEGIN TRANSACTION readonly")
verdict(not failed(attempt(db, "INSERT INTO t VALUES (1)")), "a transaction named readonly may write")
