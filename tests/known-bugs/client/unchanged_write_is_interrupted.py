#!/usr/bin/python3
"""A transaction that changed nothing and has lost gets SQLITE_INTERRUPT from its first COMMIT, and not the SQLITE_BUSY that applications retry.

It takes `journal_mode=OFF` and a trace callback of the application's own. Nothing is saved.
Cause: a file that may lack a journal can't be checked as it is locked, and SQLite has ended the transaction by the time of the later check.
That is left only where the extension must keep out of SQLite's private memory.
"""
import os

os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

serve()
other = connect('d')
other.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 'x'), (2, 'x'), (3, 'x')")


def conflict(mode):
    app = connect('d', timeout=0)
    app.execute('PRAGMA journal_mode = ' + mode).fetchall(), app.set_trace_callback(lambda sql: None)
    other.execute("UPDATE t SET v = 'x' WHERE id = 1")
    cursor = app.execute('SELECT * FROM t')
    other.execute("UPDATE t SET v = 'y' WHERE id = 1")
    errors = [it for sql in ('BEGIN', "UPDATE t SET v = 'x' WHERE id = 1", 'COMMIT') if failed(it := attempt(app, sql))]
    cursor.close(), app.close()
    need(errors, 'it did not lose')
    return errors[0].split()[0]


need('BUSY' in conflict('delete'), 'the control failed')
error = conflict('off')
verdict('BUSY' not in error, 'the conflict gave ' + error)
