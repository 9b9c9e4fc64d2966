"""Replaces the trace callback while a predicate-locked statement is open, and writes. Prints what is saved and heard."""

import sqlite3
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db, other = (sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None) for _ in range(2))
INSERT = "INSERT INTO t(n) VALUES (?) RETURNING id"
for _ in range(5):
    db.execute(INSERT, [0]).fetchall()

cursor = db.execute(INSERT, [1])
db.set_trace_callback(len)
try:
    db.execute("UPDATE t SET n = 2 WHERE id = 1")
except sqlite3.Error:
    print("refused")
cursor.close()
print("saved", *other.execute("SELECT sum(n) FROM t").fetchone())
