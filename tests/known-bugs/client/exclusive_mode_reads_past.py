#!/usr/bin/python3
"""If the application sets its own trace callback just before the pragma, a database that is attached to :memory: answers from the past after locking_mode=EXCLUSIVE.

The mode is set inside a transaction, so SQLite keeps its lock and its cache afterwards. We find that only if it is still set at a later
call for a page. Setting it back, turning mmap_size off, or asking only for page 1 hides it.
Cause: :memory: has no file at which to refuse the pragma, and only our own trace callback hears it. That is put back at the
next call to the file, and here there is none. With PAGEFOLD_SQLITE_INTERNALS=off it is never put back.
"""
from lib import *

serve()


def is_stale(name, afterwards, question, has_callback):
    other, app = connect(name), sqlite3.connect(':memory:', uri=True, isolation_level=None)
    other.execute('CREATE TABLE t(n)'), other.execute('INSERT INTO t VALUES (0)')
    app.execute("ATTACH 'file:%s?vfs=pagefold' AS shop" % name)
    app.executescript('BEGIN; SELECT n FROM t')
    has_callback and app.set_trace_callback(lambda sql: None)
    steps = ['PRAGMA locking_mode = EXCLUSIVE', 'COMMIT', afterwards]
    is_refused = any([failed(attempt(app, sql)) for sql in steps])
    other.executescript('BEGIN; UPDATE t SET n = 1; PRAGMA user_version = 1; COMMIT')
    return not is_refused and attempt(app, question) == [(0,)]


cases = ('PRAGMA locking_mode = NORMAL', 'SELECT n FROM t'), ('PRAGMA mmap_size = 0', 'SELECT n FROM t'), ('SELECT 1', 'PRAGMA shop.user_version')
need(not any(is_stale('control%d' % n, *case, False) for n, case in enumerate(cases)), 'it shows without a callback')
stale = [case for n, case in enumerate(cases) if is_stale('traced%d' % n, *case, True)]
verdict(stale, 'stale answers: %s' % stale)
