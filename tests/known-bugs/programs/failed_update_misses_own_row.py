#!/usr/bin/python3
"""Where Python's `sqlite3` has sent BEGIN, an UPDATE after a failure counts no row that the transaction had inserted.

Nothing of it is saved. Cause: changes of rows run in the empty transaction, so that a program which never rolls back comes to
its `commit()`.
"""

import os
import signal
import sqlite3
from contextlib import suppress

from rig.c_interface import elsewhere
from rig.connections import SERIES, attempt, failed
from rig.programs import serve
from rig.script import need, verdict

server = serve()
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q")
os.environ["PAGEFOLD_TIMEOUT"] = "2"
app = sqlite3.connect("file:shop?vfs=pagefold", uri=True, timeout=20)
app.execute("INSERT INTO log VALUES ('order')")
server.send_signal(signal.SIGSTOP)
need(failed(attempt(app, "SELECT sum(length(v)) FROM cold")), "the read did not fail")
server.send_signal(signal.SIGCONT)
counts = []
for _ in range(3):
    with suppress(sqlite3.Error):
        counts.append(app.execute("UPDATE log SET line = 'paid'").rowcount)
verdict(0 in counts, f"the updates that succeeded counted {counts} rows")
