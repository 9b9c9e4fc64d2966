#!/usr/bin/python3
"""On a plain `sqlite3` connection, a transaction that catches an outage's error and goes on has only its later part saved.

Cause: SQLite rolls the transaction back for an I/O error, and the driver begins another. The control has no outage.
"""

import os
import signal
import sqlite3

from rig.applications import serve
from rig.connections import connect
from rig.script import CONTROL, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "20" if CONTROL else "2"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
os.environ["PAGEFOLD_CACHE"] = "0B"
app = sqlite3.connect("file:shop?vfs=pagefold", uri=True, timeout=20)
app.execute("INSERT INTO log VALUES ('order')")
CONTROL or server.send_signal(signal.SIGSTOP)
try:
    app.execute("SELECT sum(length(v)) FROM cold").fetchall()
except sqlite3.Error:
    server.send_signal(signal.SIGCONT)
try:
    app.execute("INSERT INTO log VALUES ('item')"), app.commit()
except sqlite3.Error:
    app.rollback()
rows = db.execute("SELECT line FROM log").fetchall()
verdict(len(rows) == 1, f"saved: {rows}")
