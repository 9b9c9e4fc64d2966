#!/usr/bin/python3
"""With PAGEFOLD_SQLITE_INTERNALS=off, a `sqlite3_profile` callback that queries a database which is attached to `:memory:` gets an I/O error.

The control queries no table.
Cause: such a file runs a pragma in the middle of SQLite's calls to it, and only SQLite's private memory lets us hide that from the callback.
"""
import os
os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from rig.c_interface import C, Db, S, elsewhere
from rig.connections import attempt, failed
from rig.programs import serve
from rig.script import need, verdict

serve()
elsewhere('shop', 'CREATE TABLE t(n)')


def errors(sql):
    db, outcomes, depth = Db(':memory:'), [], []

    @C.CFUNCTYPE(None)
    def profile():
        if not depth:
            depth.append(1), outcomes.append(attempt(db, sql)), depth.pop()

    db.execute("ATTACH 'file:shop?vfs=pagefold' AS shop")
    S.sqlite3_profile(db.p, profile, None)
    for step in 'BEGIN', 'INSERT INTO t VALUES (1)', 'COMMIT':
        outcomes.append(attempt(db, step))
    db.close()
    return sorted(set(filter(failed, outcomes)))


need(not errors('SELECT 1'), 'the control failed')
found = errors('SELECT * FROM t')
verdict(any('I/O' in error for error in found), 'the errors were %s' % found)
