#!/usr/bin/python3
"""Under the application's own trace callback, the statement after a failed write to an R-tree misses a commit that came before it.

That holds for what page 1 says, and for any table if the R-tree is a temporary one. A local file in WAL mode does the same.
Cause: SQLite keeps its lock for the R-tree's blob, and makes no call to the file. Only our own trace callback hears the write end.
That is left only where the extension must keep out of SQLite's private memory.
"""
import os

os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

serve()


def is_stale(name, schema, question, has_callback):
    app, other = connect(name), connect(name)
    app.execute('CREATE TABLE t(n)'), app.execute('INSERT INTO t VALUES (0)')
    app.execute('CREATE VIRTUAL TABLE %s.zones USING rtree(id, west, east)' % schema), app.execute('INSERT INTO zones VALUES (1, 1, 2)')
    has_callback and app.set_trace_callback(lambda sql: None)
    need(failed(attempt(app, 'UPDATE zones SET west = 9 + (SELECT n FROM t)')), 'the write did not fail')
    other.executescript('BEGIN; UPDATE t SET n = 1; PRAGMA user_version = 1; COMMIT')
    return attempt(app, question) == [(0,)]


cases = ('main', 'PRAGMA user_version'), ('temp', 'SELECT n FROM t')
need(not any(is_stale('control-' + case[0], *case, False) for case in cases), 'it shows without a callback')
stale = [case for case in cases if is_stale('traced-' + case[0], *case, True)]
verdict(stale, 'stale answers: %s' % stale)
