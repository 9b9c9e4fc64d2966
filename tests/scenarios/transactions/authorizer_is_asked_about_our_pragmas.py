#!/usr/bin/python3
"""The application's authorizer is asked about the extension's own pragmas.

`node:sqlite` keeps what an authorizer throws, and raises it after a write that has been saved. And where it refuses them, an
unknown outcome is given as a plain SQLITE_IOERR, which promises that nothing was saved.
"""

import os
import signal
import sqlite3

os.environ["PAGEFOLD_TIMEOUT"] = "2"
from rig.connections import attempt, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import verdict


def refuse_pragmas(action, name, *_):
    if action != sqlite3.SQLITE_PRAGMA:
        return sqlite3.SQLITE_OK
    asked.append(name)
    return sqlite3.SQLITE_DENY


server, asked = serve(), []
app = connect("shop")
app.execute("CREATE TABLE orders(id INTEGER PRIMARY KEY, note)")
overlap(connect("shop"), connect("shop"))
app.set_authorizer(refuse_pragmas)
for sql in "INSERT INTO orders(note) VALUES (1)", "BEGIN IMMEDIATE", "DELETE FROM orders", "SELECT * FROM orders", "COMMIT":
    app.execute(sql).fetchall()

app = connect("other")
app.execute("CREATE TABLE orders(id INTEGER PRIMARY KEY, note)")
app.create_function("begins_outage", 1, lambda is_due: server.send_signal(signal.SIGSTOP) if is_due else None)
app.set_authorizer(refuse_pragmas)
add = "INSERT INTO orders(note) VALUES (begins_outage(?))"
app.execute(add, [False])
outcome = attempt(app, add, [True])
attempt(app, "PRAGMA user_version")
verdict(asked != ["user_version"] or "IOERR_FSYNC" not in outcome, f"asked about {asked}; an unknown outcome gave {outcome}")
