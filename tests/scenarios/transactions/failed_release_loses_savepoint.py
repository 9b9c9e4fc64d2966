#!/usr/bin/python3
"""If an outage makes an inner RELEASE busy, the driver's ROLLBACK TO fails with "no such savepoint", which hides the busy error.

Cause: SQLite drops the savepoint before it lets FTS5 write what it has kept back, and a busy error leaves the transaction open.
"""
import os
os.environ.update(PAGEFOLD_TIMEOUT='2s', PAGEFOLD_CACHE='16KiB')
import signal
from rig.c_interface import elsewhere
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict
server = serve('--force-rows')
elsewhere('notes', 'CREATE VIRTUAL TABLE f USING fts5(body)',
          '''WITH n(i) AS (VALUES(0) UNION SELECT i + 1 FROM n WHERE i < 300) INSERT INTO f SELECT printf('w%d%.1000c', i, 'x') FROM n''')
db = connect('notes')
for sql in 'BEGIN', 'SAVEPOINT inner', "INSERT INTO f VALUES ('mine')":
    db.execute(sql)
server.send_signal(signal.SIGSTOP), os.waitid(os.P_PID, server.pid, os.WSTOPPED)
released = attempt(db, 'RELEASE inner')
need(failed(released), 'RELEASE read no page')
undone = attempt(db, 'ROLLBACK TO inner') if db.in_transaction else []
server.send_signal(signal.SIGCONT)
attempt(db, 'COMMIT')
need(not elsewhere('notes', "SELECT rowid FROM f('mine')"), 'the row was saved')
verdict(failed(undone), 'RELEASE gave %s, and ROLLBACK TO gave %s' % (released, undone))
