#!/usr/bin/python3
"""On an unheard connection, a write outside a transaction fails with SQLITE_SCHEMA if it finds a new schema at every try, as beside a long migration.
Each try also has a busy timeout of its own, so with slow steps the write outlasts that many times over.

Here an authorizer makes the next step of the migration whenever the write is prepared. In the control the connection is heard, and the write is busy.
Cause: the tries are counted by our trace callback. With PAGEFOLD_SQLITE_INTERNALS=off, one of the application's replaces that for good.
"""
import os
os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *
import itertools

serve()


def write_beside_migration(name, has_callback):
    app, other, steps = connect(name, timeout=0.05), connect(name), itertools.count()
    app.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0)')

    def migrate(action, *_):
        if action == sqlite3.SQLITE_UPDATE:
            other.execute('CREATE TABLE step%d(a)' % next(steps)), time.sleep(0.03)
        return sqlite3.SQLITE_OK

    app.set_authorizer(migrate)
    has_callback and app.set_trace_callback(len)
    return str(attempt(app, 'UPDATE t SET n = n + 1'))


control = write_beside_migration('control', False)
need('SQLITE_BUSY' in control, 'with no callback, the write got %s' % control)
start = time.time()
outcome = write_beside_migration('d', True)
verdict('SQLITE_SCHEMA' in outcome, 'the write got %s after %.1f s, with a timeout of 0.05 s' % (outcome, time.time() - start))
