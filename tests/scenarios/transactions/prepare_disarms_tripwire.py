#!/usr/bin/python3
"""From SQLite 3.41 on, a statement that is prepared and not run turns off the hook that finds a new trace callback.

`BEGIN TRANSACTION readonly` then loses its name again. Cause: those releases also call the progress handler as they prepare,
just once, and ours then leaves its interval at the maximum. The control prepares nothing.
"""

import os
import sqlite3
import sys

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, clean, need, verdict

if os.environ.get("LD_LIBRARY_PATH") != (library := os.environ["SQLITE_3_44"]):
    clean(), os.execve(sys.executable, [sys.executable, *sys.argv], dict(os.environ, LD_LIBRARY_PATH=library))
need(sqlite3.sqlite_version_info >= (3, 41), "put a newer SQLite on LD_LIBRARY_PATH")
serve()
db = connect("db")
db.execute("CREATE TABLE t(n)")
CONTROL or db.executemany("DELETE FROM t WHERE n IN (SELECT ?)", [])
db.set_trace_callback(len), db.executescript("BEGIN TRANSACTION readonly")
verdict(not failed(attempt(db, "INSERT INTO t VALUES (1)")), "a transaction named readonly may write")
