#!/usr/bin/python3
"""After one outage, a Python worker that reads a table, adds to it and commits, but never rolls back, fails for good.

Cause: its query is refused, since it would miss the failed transaction's row. One transaction that catches its errors makes the
same calls. So no job comes to its `commit()`. The control has no outage.
"""

import os
import signal
import sqlite3

from rig.applications import serve
from rig.c_interface import elsewhere
from rig.connections import SERIES, attempt, failed
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "2"
server = serve()
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q")
app = sqlite3.connect("file:shop?vfs=pagefold", uri=True, timeout=20)
app.execute("INSERT INTO log VALUES (0)")
if not CONTROL:
    server.send_signal(signal.SIGSTOP)
    need(failed(attempt(app, "SELECT sum(length(v)) FROM cold")), "the read did not fail")
    server.send_signal(signal.SIGCONT)
saved = 0
for job in range(20):
    try:
        app.execute("SELECT count(*) FROM log").fetchall()
        app.execute("INSERT INTO log VALUES (?)", [job])
        app.commit()
        saved += 1
    except sqlite3.Error:
        pass
verdict(saved < 18, f"{saved} of 20 later jobs were saved")
