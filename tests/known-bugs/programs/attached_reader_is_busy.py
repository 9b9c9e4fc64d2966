#!/usr/bin/python3
"""A database is attached to `:memory:` and given any `journal_mode`. A `BEGIN IMMEDIATE` that only reads it is then busy at COMMIT, after any other commit.

That may be to another table. Nothing is saved, and the next try takes the lock. Without the pragma, which is the control, it succeeds, as on 0f4ad6b.
Cause: such a file may have no journal, so `before_writing_out` in crates/sqlite/src/database.rs can't tell that it has no changes, and takes the lock.
"""
from lib import *

serve()
other = connect('d')
other.executescript('CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE log(n)')


def report(pragma):
    db = sqlite3.connect(':memory:', uri=True, isolation_level=None)
    db.executescript("ATTACH 'file:d?vfs=pagefold' AS d; %s; BEGIN IMMEDIATE; SELECT * FROM t" % pragma)
    other.execute('INSERT INTO log VALUES (1)')
    try:
        db.execute('COMMIT')
    except sqlite3.OperationalError as error:
        return error.sqlite_errorname
    finally:
        db.close()


need(not report(''), 'the control failed')
error = report('PRAGMA journal_mode = WAL')
verdict(error, 'COMMIT gave %s' % error)
