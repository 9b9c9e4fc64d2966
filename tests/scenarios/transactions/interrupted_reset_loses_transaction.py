#!/usr/bin/python3
"""A transaction is rolled back by an interrupted reset that goes unheard, and Python's commit() succeeds.

Cause: FTS5 writes as the statement is reset, and SQLite rolls back if that fails. Nothing of the extension's runs after
that, the driver ignores what a reset returns, and commit() runs nothing outside a transaction.
"""

import threading

from rig.c_interface import elsewhere
from rig.connections import connect
from rig.programs import serve
from rig.script import need, verdict

server = serve()
elsewhere(
    "shop",
    "CREATE TABLE orders(id INTEGER PRIMARY KEY, note)",
    "CREATE VIRTUAL TABLE notes USING fts5(note)",
    "INSERT INTO notes(notes, rank) VALUES ('crisismerge', 2)",
    """WITH n(i) AS (VALUES (1000) UNION SELECT i + 1 FROM n WHERE i < 21000)
    INSERT INTO notes(rowid, note) SELECT i, hex(randomblob(20)) FROM n""",
    "CREATE TRIGGER added AFTER INSERT ON orders BEGIN INSERT INTO notes(rowid, note) VALUES (new.id, new.note); END",
)
app = connect("shop")
app.execute("BEGIN")
cursor = app.execute("INSERT INTO orders(note) VALUES ('one'), ('two') RETURNING id")
app.set_trace_callback(len)
server.kill()
server.wait()
watchdog = threading.Timer(3, app.interrupt)
watchdog.start()
cursor.close()
need(watchdog.finished.wait(1), "the reset did not wait for a page")
verdict(not app.in_transaction, "every call succeeded, and commit() would find nothing to save")
