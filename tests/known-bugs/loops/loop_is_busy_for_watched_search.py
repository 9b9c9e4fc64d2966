#!/usr/bin/python3
"""On a connection that has asked for `data_version`, a loop's write is busy for a page that only an earlier search has read.

Cause: FTS5 forgets the index's structure only when that number changes, which this application would take for a commit.
The control does not ask.
"""

from lib import CONTROL, attempt, connect, failed, serve, verdict

serve()
db, other = connect("db"), connect("db")
db.executescript("CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO t VALUES (1), (2), (3), (4)")
db.executescript("CREATE VIRTUAL TABLE v USING fts5(a); INSERT INTO v VALUES ('word')")
CONTROL or db.execute("PRAGMA data_version").fetchall()
db.execute("SELECT * FROM v('word')").fetchall()
got = []
for row in db.execute("SELECT n FROM t"):
    got.append(attempt(db, "INSERT INTO u VALUES (?)", row))
    other.execute("INSERT INTO v VALUES ('word')")
verdict(any(map(failed, got)), f"the statements gave {got}")
