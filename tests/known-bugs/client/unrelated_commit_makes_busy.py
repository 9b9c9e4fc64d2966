#!/usr/bin/python3
"""On a connection with a second database, a COMMIT can be busy once after another's commit that touched nothing of its own.

It takes `journal_mode=OFF`, or TRUNCATE or PERSIST beside an open cursor, or a local main database that is written too. Nothing is saved.
Cause: such a commit takes the exclusive lock before any file commits, and a transaction of pages can have that only on the newest version.
In the first two cases the journal does not show whether there are changes, which alone would make the lock needless.
"""
from lib import *

serve()
other = connect('d')
other.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0), (0), (0); CREATE TABLE far(n)')


def commit(mode):
    app = connect('d')
    app.executescript("ATTACH ':memory:' AS scratch; PRAGMA main.journal_mode = " + mode)
    cursor = app.execute('SELECT * FROM t')
    app.execute('UPDATE t SET n = n + 1'), app.execute('BEGIN'), app.execute('UPDATE t SET n = n + 1')
    other.execute('INSERT INTO far VALUES (1)')
    outcome = attempt(app, 'COMMIT')
    cursor.close(), app.close()
    return outcome


need(not failed(commit('DELETE')), 'the control failed')
busy = [mode for mode in ('OFF', 'TRUNCATE', 'PERSIST') if failed(commit(mode))]
verdict(busy, 'modes in which the commit was busy: %s' % busy)
