#!/usr/bin/python3
"""A limit: a loop that writes outside a transaction as it reads a cursor is busy once another has changed a page that it has
used.

The cursor keeps the connection on its snapshot. A local file in WAL mode must give the very same outcomes and rows.
"""

import sqlite3

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import TMP, need, verdict


def loop(db, rival):
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE invoice(is_sent); INSERT INTO invoice VALUES (0), (0), (0), (0)")
    got = []
    for row in db.execute("SELECT rowid FROM invoice"):
        outcome = attempt(db, "UPDATE invoice SET is_sent = 1 WHERE rowid = ?", row)
        got.append("busy" if failed(outcome) and outcome.startswith("SQLITE_BUSY") else outcome)
        rival.execute("INSERT INTO invoice VALUES (0)")
    return got, rival.execute("SELECT is_sent FROM invoice").fetchall()


serve()
control = loop(*(sqlite3.connect(TMP + "/shop.db", isolation_level=None) for _ in range(2)))
need("busy" in control[0], "the local file was never busy")
ours = loop(connect("shop"), connect("shop"))
verdict(ours != control, f"Pagefold gave {ours}, and a local file {control}")
