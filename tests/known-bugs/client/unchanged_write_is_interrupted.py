#!/usr/bin/python3
"""A transaction that changed nothing and has lost gets SQLITE_INTERRUPT from its first COMMIT, and not the SQLITE_BUSY that applications retry.

It takes `journal_mode=OFF`, or any `journal_mode` pragma on a database that is attached to :memory:. Nothing is saved.
Cause: a file that may lack a journal can't be checked as it is locked, and SQLite has ended the transaction by the time of the later check.
"""
from lib import *

serve()
other = connect('d')
other.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 'x'), (2, 'x'), (3, 'x')")


def conflict(*settings):
    app = sqlite3.connect(':memory:', uri=True, isolation_level=None, timeout=0)
    [app.execute(sql).fetchall() for sql in ("ATTACH 'file:d?vfs=pagefold' AS shop", *settings)]
    other.execute("UPDATE t SET v = 'x' WHERE id = 1")
    cursor = app.execute('SELECT * FROM t')
    other.execute("UPDATE t SET v = 'y' WHERE id = 1")
    errors = [it for sql in ('BEGIN', "UPDATE t SET v = 'x' WHERE id = 1", 'COMMIT') if failed(it := attempt(app, sql))]
    cursor.close(), app.close()
    need(errors, 'it did not lose')
    return errors[0].split()[0]


need('BUSY' in conflict(), 'the control failed')
errors = {mode: conflict('PRAGMA shop.journal_mode = ' + mode) for mode in ('off', 'delete')}
verdict(any('BUSY' not in it for it in errors.values()), 'the conflict gave %s' % errors)
