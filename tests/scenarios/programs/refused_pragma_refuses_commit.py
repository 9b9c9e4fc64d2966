#!/usr/bin/python3
"""A `PRAGMA synchronous=OFF` that SQLite has refused makes the commit fail, beside a local file that has that setting.

The setting is noted as the pragma is prepared. In a transaction SQLite then rejects it, and no end is heard.
The control has no such pragma.
"""

import contextlib
import os
import sqlite3

from rig.applications import serve
from rig.connections import connect
from rig.script import CONTROL, TMP, verdict

serve(), os.chdir(TMP)
db = connect("db")
db.executescript("CREATE TABLE orders(n); ATTACH './own.db' AS own; CREATE TABLE own.outbox(n); PRAGMA own.synchronous = OFF")
db.execute("BEGIN")
with contextlib.suppress(sqlite3.OperationalError):
    db.execute("SELECT 1" if CONTROL else "PRAGMA synchronous = OFF")
db.execute("INSERT INTO orders VALUES (1)"), db.execute("INSERT INTO outbox VALUES (1)")
try:
    db.execute("COMMIT")
except sqlite3.Error as error:
    verdict(True, f"the commit gave {error!r}")
verdict(False, "it has committed")
