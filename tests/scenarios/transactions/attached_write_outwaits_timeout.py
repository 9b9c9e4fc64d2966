#!/usr/bin/python3
"""Beside a migration whose steps each take 0.9 of its busy_timeout, a write to a database that is attached to `:memory:` waits for several times that timeout.

The control has steps that change no schema. The wait in a main database is printed too.
Cause: SQLite starts the busy handler afresh for each try. This one really sleeps, so the time so far can't be taken out of it.
"""
import sqlite3, time
import rig.c_interface  # noqa: F401
from rig.connections import attempt, connect, start_python as python
from rig.processes import kill_tree as kill
from rig.programs import serve
from rig.script import need, verdict

serve()
TIMEOUT = 2
MIGRATE = '''
db = connect(sys.argv[1], timeout=60)
for step in range(1000):
    db.execute('BEGIN EXCLUSIVE'), db.execute(sys.argv[2] % step), step or print(flush=True), time.sleep(1.8), db.execute('COMMIT')
'''


def longest_wait(name, step, is_attached):
    connect(name).execute('CREATE TABLE t(a)')
    app = sqlite3.connect(':memory:', uri=True, isolation_level=None, timeout=TIMEOUT) if is_attached else connect(name, timeout=TIMEOUT)
    is_attached and app.execute("ATTACH 'file:%s?vfs=pagefold' AS p" % name)
    app.execute('INSERT INTO t VALUES (0)')
    migrator, waits = python(MIGRATE, name, step), []
    migrator.stdout.readline()
    for _ in range(3):
        began = time.time()
        attempt(app, 'INSERT INTO t VALUES (1)')
        waits.append(time.time() - began)
    kill(migrator)
    return round(max(waits), 1)


need(longest_wait('control', 'INSERT INTO t VALUES (%d)', False) < 1.3 * TIMEOUT, 'the control waited too long')
waits = [longest_wait(name, 'CREATE TABLE m%d(a)', name == 'attached') for name in ('main', 'attached')]
verdict(max(waits) > 2.2 * TIMEOUT, 'with a timeout of %d s a write waited %s s, and %s s in an attached database' % (TIMEOUT, *waits))
