#!/usr/bin/python3
"""In an outage, a query of a table that another has created gives "no such table", and no busy or I/O error. Its `COMMIT`
succeeds, so a program that probes for a table that way takes it for missing.

Cause: SQLite's `schemaIsValid` swallows a failure to begin a read, and keeps the error from its cached schema. It does that
on a local file that is locked too, but the failure is not passed on by any later call. Control: the server keeps running.
"""

import os
import sqlite3

from rig.by_url import connect, serve, write
from rig.processes import kill_tree
from rig.programs import free_address
from rig.script import CONTROL, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "5s"
server = serve("server", free_address())
db = connect(server.url, "shop")
db.execute("CREATE TABLE t(a)")
db.execute("SELECT * FROM t").fetchall()
write(server.url, "shop", "CREATE TABLE orders(a)")
if not CONTROL:
    kill_tree(server)
answers = []
for sql in ("BEGIN", "SELECT * FROM orders", "COMMIT"):
    try:
        answers.append(db.execute(sql).fetchall())
    except sqlite3.Error as error:
        answers.append(str(error))
verdict(answers == [[], "no such table: orders", []], f"BEGIN, the query and COMMIT give {answers}")
