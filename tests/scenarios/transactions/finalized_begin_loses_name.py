#!/usr/bin/python3
"""The first transaction after a trace callback is set ignores its name, if its BEGIN is finalized before its first read.

Cause: a plain BEGIN makes no call to the file, so it goes unheard, and SQLite keeps nothing of it.
"""

from rig.c_interface import elsewhere
from rig.connections import attempt, connect
from rig.programs import serve
from rig.script import verdict

serve()
elsewhere("shop", "CREATE TABLE t(n)")
db = connect("shop")
db.set_trace_callback(len)
db.executescript("BEGIN TRANSACTION readonly")
for sql in "INSERT INTO t VALUES (1)", "COMMIT":
    attempt(db, sql)
verdict(elsewhere("shop", "SELECT n FROM t"), "a transaction named readonly saved a write")
