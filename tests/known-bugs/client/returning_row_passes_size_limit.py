#!/usr/bin/python3
"""INSERT ... RETURNING outside a transaction gives its row, takes the database over 64 MiB past its size limit, and is not saved.

  beside      another statement writes that much after the row, and so joins its commit
With PAGEFOLD_SQLITE_INTERNALS=off, as here, also:
  authorizer  the cache is large, and an authorizer refuses the pragma that would lower it
  attached    `cache_spill=OFF`, which holds for all of a connection's databases, was given to another one
The control has a large cache alone, and fails before its row.
Cause: a statement that spills no page makes no call to the file before its row, so nothing sees it pass the limit.
"""
import os
os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

serve('--max-database-size', '1MiB')


def is_lost(name, settings, authorizer=None, size=80 << 20, beside='SELECT 1'):
    app = connect(name)
    app.executescript('CREATE TABLE t(v); ' + settings)
    authorizer and app.set_authorizer(authorizer)
    try:
        cursor = app.execute('INSERT INTO t VALUES (zeroblob(?)), (1) RETURNING rowid', [size])
    except sqlite3.Error:
        return False
    row = cursor.fetchone()
    attempt(app, beside), cursor.close(), app.close()
    return row == (1,) and not elsewhere(name, 'SELECT rowid FROM t')


LARGE = 'PRAGMA cache_size = -200000'
need(not is_lost('control', LARGE), 'the control lost its row')
lost = {'beside': is_lost('beside', '', size=1, beside='INSERT INTO t VALUES (zeroblob(80 << 20))'),
        'authorizer': is_lost('authorizer', LARGE, lambda action, *_: sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK),
        'attached': is_lost('attached', "ATTACH '' AS other; PRAGMA other.cache_spill = OFF")}
verdict(any(lost.values()), 'the row was given and is not saved: %s' % lost)
