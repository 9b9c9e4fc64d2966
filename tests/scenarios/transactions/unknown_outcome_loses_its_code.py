#!/usr/bin/python3
"""A lone statement that calls a function of the application's gets a plain SQLITE_IOERR though its outcome is unknown.

Cause: the mark that tells whether the function has used the connection was renewed through that statement after it had failed,
and SQLite then cut its code down to the primary one.
"""

import os
import signal
import sqlite3

os.environ.update(PAGEFOLD_TIMEOUT="2")
from rig.c_interface import elsewhere
from rig.connections import connect
from rig.programs import serve
from rig.script import need, verdict

server = serve()
elsewhere("shop", "CREATE TABLE orders(id INTEGER PRIMARY KEY, note)")
app = connect("shop", timeout=20)
app.create_function("begins_outage", 1, lambda is_due: server.send_signal(signal.SIGSTOP) if is_due else None)
add, code = "INSERT INTO orders(note) VALUES (begins_outage(?))", None
app.execute(add, [False])
try:
    app.execute(add, [True])
except sqlite3.Error as error:
    code = error.sqlite_errorname
[(why,)] = app.execute("PRAGMA pagefold_error")
need("may or may not" in str(why), f"the commit was not sent: {code}, {why}")
verdict(code != "SQLITE_IOERR_FSYNC", f"an unknown outcome gave {code}")
