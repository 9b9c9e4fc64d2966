#!/usr/bin/python3
"""One statement that needs only page 1 reads the past after a failed write to a temporary R-tree has rolled back
a transaction that only read the database.

The application has set its trace callback inside that transaction. The control sets none. A local file in WAL mode does the
same. Cause: SQLite keeps its lock for the R-tree's blob, and from the new callback on it makes no call to the extension at
all."""

import rig.c_interface  # noqa: F401
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict

serve()


def is_stale(name, has_callback):
    app, other = connect(name), connect(name)
    app.executescript("""CREATE TABLE t(n); INSERT INTO t VALUES (0);
        CREATE VIRTUAL TABLE temp.zones USING rtree(id, west, east); INSERT INTO zones VALUES (1, 1, 2);
        BEGIN; SELECT n FROM t""")
    app.execute("PRAGMA user_version").fetchall()
    has_callback and app.set_trace_callback(lambda sql: None)
    need(failed(attempt(app, "UPDATE OR ROLLBACK zones SET west = 9")), "the write did not fail")
    other.execute("PRAGMA user_version = 1")
    return attempt(app, "PRAGMA user_version") == [(0,)]


need(not is_stale("control", False), "the control failed")
verdict(is_stale("traced", True), "a query misses a commit that came before it")
