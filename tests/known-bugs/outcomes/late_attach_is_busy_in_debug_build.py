#!/usr/bin/python3
"""With `SQLITE_DEBUG` and `writers=many`, a transaction that writes and then attaches a file is busy for an unrelated commit.

Cause: `stop_if_lock_is_refused` (crates/sqlite/src/database/doomed.rs) takes the lock as one that was asked for, and ends the
transaction if that is refused. Before 39b93054 it was validated, and saved. In the control nobody else commits.
"""

import os
import sqlite3
import sys

from rig.connections import attempt, failed, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, TMP, clean, verdict

if os.environ.get("LD_LIBRARY_PATH") != (library := os.environ["SQLITE_WITH_DEBUG"]):
    clean(), os.execve(sys.executable, [sys.executable, *sys.argv], dict(os.environ, LD_LIBRARY_PATH=library))
serve(), os.chdir(TMP)
db, other = connect("db", "&writers=many", timeout=2), connect("db", "&writers=many")
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO u VALUES (0)")
sqlite3.connect("own.db").execute("CREATE TABLE outbox(n)"), overlap(db, other)
db.execute("BEGIN"), db.execute("INSERT INTO t VALUES (1)")
CONTROL or other.execute("UPDATE u SET n = 1")
outcomes = [attempt(db, it) for it in ("ATTACH './own.db' AS own", "INSERT INTO outbox VALUES (1)", "COMMIT")]
verdict(any(map(failed, outcomes)), f"the statements gave {outcomes}")
