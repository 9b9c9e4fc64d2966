#!/usr/bin/python3
"""A connection that has rolled back is put into an empty transaction, in which every statement fails, by its next statement.

An outage has failed one savepoint, and its ROLLBACK TO has left an empty transaction. Opening a blob ends that with an I/O error,
and the trace callback hears of no blob. Python's `rollback()` then has nothing to do. The control has a query for the blob.
"""

import os
import signal
import sqlite3
from contextlib import suppress

from rig.applications import Shell, serve
from rig.connections import connect
from rig.processes import freeze_group
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server = serve()
Shell("file:shop?vfs=pagefold").must(
    "CREATE TABLE log(line)",
    "CREATE TABLE cold(v)",
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c",
)
db = connect("shop")
db.execute("SELECT * FROM log").fetchall()
has_failed = False
with suppress(sqlite3.Error), db:
    db.execute("BEGIN"), db.execute("INSERT INTO log VALUES ('order')"), db.execute("SAVEPOINT item")
    freeze_group(server.pid)
    try:
        db.execute("SELECT sum(length(v)) FROM cold")
    except sqlite3.Error:
        has_failed = True
        db.execute("ROLLBACK TO item")
    finally:
        os.killpg(server.pid, signal.SIGCONT)
    db.execute("SELECT v FROM cold WHERE rowid = 1") if CONTROL else db.blobopen("cold", "v", 1, readonly=True)
need(has_failed and not db.in_transaction, "the transaction did not fail and end")
outcomes = []
for _ in range(10):
    try:
        outcomes.append(bool(db.execute("SELECT count(*) FROM log").fetchall()))
    except sqlite3.Error:
        outcomes.append(False)
verdict(not outcomes[-1] or db.in_transaction, f"{sum(outcomes)} of 10 later queries worked")
