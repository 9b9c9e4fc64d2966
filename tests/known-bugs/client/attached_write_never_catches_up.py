#!/usr/bin/python3
"""A write outside a transaction to an attached database, once it has met a few changes of the schema in a row, is busy beside rare ones.

A migration makes 16 steps in a row, and then a quick one every 0.3 s, so the database is idle nearly all the time. In the control it is the main one.
Cause: from the third try on, the busy handler must allow all the time so far. Where the connection's own VFS is not Pagefold's, the handler
really sleeps for that long. The write has been prepared by then, so every try is stale.
"""
from lib import *
import itertools, threading

serve()


def write_beside_migration(name, app):
    begun, over = threading.Event(), threading.Event()

    def migrate():
        other = connect(name, timeout=30)
        for step in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
            other.execute('BEGIN EXCLUSIVE'), other.execute('CREATE TABLE step%d(a)' % step), begun.set()
            step <= 16 and time.sleep(0.15)
            other.execute('COMMIT')
            step >= 16 and time.sleep(0.3)

    app.execute('SELECT * FROM t').fetchall()
    migration = threading.Thread(target=migrate, daemon=True)
    migration.start()
    need(begun.wait(30), 'the migration did not begin')
    start = time.time()
    outcome, took = attempt(app, 'INSERT INTO t VALUES (1)'), time.time() - start
    over.set(), migration.join()
    return outcome, took


for name in 'control', 'd':
    connect(name).execute('CREATE TABLE t(a)')
control, _ = write_beside_migration('control', connect('control', timeout=5))
need(not failed(control), 'on a main database, the write got %s' % control)
app = sqlite3.connect(':memory:', uri=True, isolation_level=None, timeout=5)
app.execute("ATTACH 'file:d?vfs=pagefold' AS p")
outcome, took = write_beside_migration('d', app)
verdict(failed(outcome), 'the write got %s after %.1f s, with a timeout of 5 s' % (outcome or 'through', took))
