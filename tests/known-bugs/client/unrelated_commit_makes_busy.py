#!/usr/bin/python3
"""A transaction that writes a local main database and an attached one is busy once after another's commit that has only made the file longer.

Nothing is saved. The control leaves the local database alone.
Cause: such a commit takes the exclusive lock before the local file commits, and has that only on the newest version.
A transaction that began with no other writer about has been shown the file's true length, and can't move to a version with another.
"""
from lib import *

serve()


def commit(name, local_work):
    app, other = local(name, uri=True), connect(name)
    other.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0), (0), (0); CREATE TABLE far(n)')
    app.executescript("ATTACH 'file:%s?vfs=pagefold' AS d; CREATE TABLE outbox(n)" % name)
    app.execute('BEGIN'), app.execute('UPDATE t SET n = n + 1'), app.execute(local_work)
    other.execute('INSERT INTO far VALUES (zeroblob(10000))')
    outcome = attempt(app, 'COMMIT')
    app.close()
    return outcome


need(not failed(commit('control', 'SELECT 1')), 'the control failed')
outcome = commit('written', 'INSERT INTO outbox VALUES (1)')
verdict(failed(outcome), 'the commit gave %r' % (outcome,))
