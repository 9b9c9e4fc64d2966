#!/usr/bin/python3
"""A limit: on a connection that has asked for `data_version`, a loop's write is busy for a page that only an earlier search
has read.

FTS5 forgets the index's structure only when that number changes, which this application would take for a commit. A local
file in WAL mode must give the very same outcomes and rows.
"""

import sqlite3

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import TMP, need, verdict


def loop(db, other):
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO t VALUES (1), (2), (3), (4)")
    db.executescript("CREATE VIRTUAL TABLE v USING fts5(a); INSERT INTO v VALUES ('word')")
    db.execute("PRAGMA data_version").fetchall()
    db.execute("SELECT * FROM v('word')").fetchall()
    got = []
    for row in db.execute("SELECT n FROM t"):
        outcome = attempt(db, "INSERT INTO u VALUES (?)", row)
        got.append("busy" if failed(outcome) and outcome.startswith("SQLITE_BUSY") else outcome)
        other.execute("INSERT INTO v VALUES ('word')")
    return got, other.execute("SELECT n FROM u").fetchall()


serve()
control = loop(*(sqlite3.connect(TMP + "/db.db", isolation_level=None) for _ in range(2)))
need("busy" in control[0], "the local file was never busy")
ours = loop(connect("db"), connect("db"))
verdict(ours != control, f"Pagefold gave {ours}, and a local file {control}")
