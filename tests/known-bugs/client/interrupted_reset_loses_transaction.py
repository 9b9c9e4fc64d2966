#!/usr/bin/python3
"""Under the application's own trace callback, a transaction is rolled back after an interruption, and Python's commit() reports success.

A statement with RETURNING is reset in an outage, FTS5 needs a page just then (in SQLite 3.40), and the application interrupts the wait.
Only the connection's next use fails.
Cause: SQLite rolls back, the driver ignores what a reset returns, and commit() runs nothing outside a transaction. Only our own
trace callback can open an empty transaction in its place.
That is left only where the extension must keep out of SQLite's private memory.
"""
import os

os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

need(sqlite3.sqlite_version_info < (3, 41), 'FTS5 reads as a statement is reset only in an older SQLite')
server = serve()
elsewhere('d', 'CREATE TABLE orders(id INTEGER PRIMARY KEY, note)', 'CREATE VIRTUAL TABLE notes USING fts5(note)',
          "INSERT INTO notes(notes, rank) VALUES ('crisismerge', 2)",
          "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 20000) INSERT INTO notes(rowid, note) SELECT i + 1000, hex(randomblob(20)) FROM c",
          'CREATE TRIGGER added AFTER INSERT ON orders BEGIN INSERT INTO notes(rowid, note) VALUES (new.id, new.note); END')
app = connect('d')
app.set_trace_callback(lambda sql: None)
app.execute('BEGIN')
cursor = app.execute("INSERT INTO orders(note) VALUES ('one'), ('two') RETURNING id")
need(cursor.fetchone() == (1,), 'no row')
kill(server)
watchdog = threading.Timer(3, app.interrupt)
watchdog.start(), cursor.close()
need(watchdog.finished.wait(1), 'the reset did not wait for a page')
serve(port=server.port)
try:
    app.commit()
except sqlite3.Error as error:
    verdict(False, 'commit() failed: %s' % error)
saved = elsewhere('d', 'SELECT id FROM orders')
verdict(not saved, 'every call succeeded, commit() too, and the saved orders are %s' % saved)
