#!/usr/bin/python3
"""With SQLITE_DEBUG, a transaction that attaches a local file after it has spilled pages, writes that and loses gets an I/O error for a busy one.

Nothing is saved. The control attaches the file first, and gives up the lock that it then has.
Cause: such a build can be told busy only at xLock(EXCLUSIVE), and the spill has made that call already.
"""
import os
from rig.c_interface import local, use_sqlite
from rig.connections import attempt, connect, failed, overlap
from rig.programs import serve
from rig.script import TMP, need, verdict
use_sqlite('SQLITE_WITH_DEBUG')

serve()
os.chdir(TMP)


def lose(name, is_late):
    app, other = connect(name, timeout=0.2), connect(name)
    attach, change = "ATTACH './%s.db' AS aux" % name, 'UPDATE t SET n = 2 * n + 1'
    local(name, wal=False).execute('CREATE TABLE outbox(n)')
    other.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (1); CREATE TABLE big(v)')
    overlap(app, other)
    is_late or app.execute(attach)
    app.execute('BEGIN'), app.execute(change), is_late or app.execute('PRAGMA pagefold_release_lock'), other.execute(change)
    steps = ['INSERT INTO big VALUES (zeroblob(5000000))'] + [attach] * is_late + ['INSERT INTO outbox VALUES (1)', 'COMMIT']
    return next(filter(failed, (attempt(app, sql) for sql in steps)), 'no error')


control = lose('control', False)
need('SQLITE_BUSY' in control, 'the control got ' + control)
outcome = lose('late', True)
verdict('SQLITE_IOERR' in outcome, 'the transaction got ' + outcome)
