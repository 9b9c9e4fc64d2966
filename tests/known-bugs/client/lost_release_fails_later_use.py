#!/usr/bin/python3
"""With a trace callback and an authorizer of the application's own, an outermost RELEASE that loses costs one false I/O error later.

The authorizer refuses our pragmas. The RELEASE gives SQLITE_INTERRUPT, the application rolls back, and its next statement still fails.
Cause: SQLite keeps the savepoint after such a RELEASE, and without our callback nothing tells a proper rollback from a second RELEASE.
That is left only where the extension must keep out of SQLite's private memory.
"""
import os

os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

serve()
app, other = connect('d'), connect('d')
other.executescript('CREATE TABLE t(v); INSERT INTO t VALUES (0)')
app.set_trace_callback(lambda sql: None)
app.set_authorizer(lambda action, *_: sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK)
app.execute('SAVEPOINT s'), app.execute('UPDATE t SET v = v + 1'), other.execute('UPDATE t SET v = 5')
released = attempt(app, 'RELEASE s')
need(failed(released), 'the RELEASE did not lose')
app.rollback()
outcome = attempt(app, 'SELECT v FROM t')
verdict(failed(outcome), 'RELEASE gave %s, and a query after the rollback %s' % (released, outcome))
