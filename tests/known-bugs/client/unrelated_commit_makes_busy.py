#!/usr/bin/python3
"""A transaction that writes a local main database and an attached one is busy once after another's commit that touched nothing of its own.

Nothing is saved. The control leaves the local database alone.
Cause: such a commit takes the exclusive lock before the local file commits, and a transaction of pages can have that only on the newest version.
"""
from lib import *

serve()
other = connect('d')
other.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0), (0), (0); CREATE TABLE far(n)')


def commit(name, local_work):
    app = local(name, uri=True)
    app.executescript("ATTACH 'file:d?vfs=pagefold' AS d; CREATE TABLE outbox(n)")
    app.execute('BEGIN'), app.execute('UPDATE t SET n = n + 1'), app.execute(local_work)
    other.execute('INSERT INTO far VALUES (1)')
    outcome = attempt(app, 'COMMIT')
    app.close()
    return outcome


need(not failed(commit('control', 'SELECT 1')), 'the control failed')
outcome = commit('written', 'INSERT INTO outbox VALUES (1)')
verdict(failed(outcome), 'the commit gave %r' % (outcome,))
