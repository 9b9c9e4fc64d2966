#!/usr/bin/python3
"""Beside a migration of dozens of steps, a write outside a transaction is busy long before its busy timeout is over.

Here an authorizer makes the next step of the migration whenever the write is prepared, for 3 s. The timeout is 5 s.
Cause: each pause is four times the last, and one that the busy handler does not allow in full is not taken at all.
"""
from lib import *
import itertools

serve()
app, other, steps = connect('d', timeout=5), connect('d'), itertools.count()
app.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0)')
start = time.time()


def migrate(action, *_):
    if action == sqlite3.SQLITE_UPDATE and time.time() - start < 3:
        other.execute('CREATE TABLE step%d(a)' % next(steps))
    return sqlite3.SQLITE_OK


app.set_authorizer(migrate)
outcome = attempt(app, 'UPDATE t SET n = n + 1')
verdict(failed(outcome), 'the write got %s after %.1f s, with a timeout of 5 s' % (outcome or 'through', time.time() - start))
