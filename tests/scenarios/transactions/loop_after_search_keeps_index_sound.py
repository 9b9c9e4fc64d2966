#!/usr/bin/python3
"""A loop must not write a full-text index by the structure that an earlier search has read, once another has changed that.

Nor may a search restart a backup in steps, or change `data_version` for an application that asks for it. And that question alone
must not make a loop busy for earlier reads.
"""

import itertools
import sqlite3

from rig.connections import SERIES, attempt, failed
from rig.lone import connect, elsewhere
from rig.programs import serve
from rig.script import verdict

SEARCH, VERSION, wrong = "SELECT count(*) FROM v('word')", "PRAGMA data_version", []
serve()
for name, asks in itertools.product(("searches", "plain"), (False, True)):
    database = f"{name}{asks}".lower()
    db, other = connect(database), connect(database)
    other.executescript("CREATE TABLE t(n); CREATE TABLE u(n); INSERT INTO t VALUES (1), (2), (3), (4)")
    other.executescript("CREATE VIRTUAL TABLE v USING fts5(a); INSERT INTO v VALUES ('word')")
    other.execute("CREATE TABLE big AS " + SERIES % 30 + "SELECT zeroblob(4000) FROM q")
    earlier = SEARCH if name == "searches" else "SELECT * FROM u"
    if name == "searches":
        for _ in range(3):
            db.execute(earlier).fetchall()
        steps = itertools.count()
        db.backup(
            sqlite3.connect(":memory:"),
            pages=5,
            progress=lambda *_, db=db, steps=steps: next(steps) < 100 and db.execute(SEARCH).fetchall(),
        )
        next(steps) < 100 or wrong.append(f"{database}: the backup started over")
    versions = {(db.execute(earlier).fetchall(), asks and db.execute(VERSION).fetchall()[0])[1] for _ in range(4)}
    len(versions) == 1 or wrong.append(f"{database}: data_version was {versions}")
    cursor = db.execute(earlier + " UNION ALL VALUES (1), (2)")
    asks and db.execute(VERSION).fetchall(), cursor.fetchall()
    cursor = db.execute("SELECT n FROM t")
    other.execute("INSERT INTO v VALUES ('word')" if name == "searches" else "INSERT INTO u VALUES (1)")
    is_busy = failed(attempt(db, "INSERT INTO v VALUES ('word')"))
    cursor.close()
    if is_busy and not (name == "searches" and asks):
        wrong.append(f"{database}: the write was busy")
    found = elsewhere(database, "INSERT INTO v(v) VALUES ('integrity-check')", SEARCH)
    found == [(2 + (name == "searches") - is_busy,)] or wrong.append(f"{database}: the search gave {found}")
verdict(wrong, str(wrong))
