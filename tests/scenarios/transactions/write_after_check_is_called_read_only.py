#!/usr/bin/python3
"""With SQLite 3.44 and `writers=one`, a write that is busy after an integrity check can't be tried again: the database is
called read-only.

BEGIN; PRAGMA integrity_check (with an FTS5 table); UPDATE. The UPDATE is busy, as another has the lock. That one rolls back.
The repeated UPDATE then gives SQLITE_READONLY, with no cursor open, and a repeated CREATE TABLE gives SQLITE_INTERRUPT. New in
e122a071: in 5645dc8 the check took the lock, and the write succeeded. Promises: D10, B10.

Cause: `follow_check` (sqlite/src/database/lock.rs) fails the whole transaction if it can't have the lock, where `xLock` fails
only the statement.

Control: a SELECT in place of the check.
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
need(sqlite3.sqlite_version.startswith("3.44"), "it takes SQLite 3.44")
serve()
db, other = connect("db", "&writers=one", timeout=0.2), connect("db", timeout=0.2)
other.executescript(
    "CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('x'); CREATE TABLE t(n); INSERT INTO t VALUES (0)"
)
db.execute("BEGIN"), db.execute("SELECT * FROM t" if CONTROL else "PRAGMA integrity_check").fetchall()
attempt(other, "BEGIN EXCLUSIVE")
first = attempt(db, "UPDATE t SET n = 1")
other.rollback()
second = attempt(db, "UPDATE t SET n = 1")
verdict(failed(second) and "BUSY" not in second, f"the UPDATE gave {first}, and once the lock was free {second}")
