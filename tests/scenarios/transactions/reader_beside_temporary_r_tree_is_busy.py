#!/usr/bin/python3
"""Beside a temporary R-tree, a transaction that has read and then sets a trace callback must not be busy.

Nor may a transaction lose its name if the callback is set beside an open cursor. The application's progress handler is called.
"""

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import verdict

serve()
db, got, calls = connect("db"), [], []
db.executescript("""CREATE TABLE t(n); INSERT INTO t VALUES (1), (2), (3);
    CREATE VIRTUAL TABLE temp.zones USING rtree(id, west, east); INSERT INTO zones VALUES (1, 1, 2)""")
for sql in "SELECT n FROM t", "INSERT INTO t VALUES (4)", "SELECT id FROM zones":
    db.executescript("BEGIN; SELECT n FROM t"), db.set_trace_callback(len)
    got += [attempt(db, sql), attempt(db, "SELECT n FROM t"), attempt(db, "COMMIT")]
    db.rollback()
any(map(failed, got)) and verdict(True, f"the statements gave {got}")

cursor = db.execute("SELECT n FROM t")
db.set_trace_callback(len), db.executescript("BEGIN TRANSACTION readonly")
write = attempt(db, "INSERT INTO t VALUES (5)")
db.rollback(), cursor.close()
db.set_progress_handler(lambda: calls.append(1), 1), db.execute("SELECT n FROM t").fetchall()
verdict("READONLY" not in write or len(calls) < 10, f"the write gave {write}, and the handler had {len(calls)} calls")
