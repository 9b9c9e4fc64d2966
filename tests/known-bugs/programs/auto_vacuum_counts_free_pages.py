#!/usr/bin/python3
"""With `auto_vacuum`, PAGEFOLD_SQLITE_INTERNALS=off and a trace callback, a `freelist_count` that a driver has kept counts the free pages inside a transaction.

So a loop of `incremental_vacuum` never ends there. The control has the internals on.
Cause: its row can't be changed, and a file can refuse a pragma only as it is prepared. Only our own trace callback hears it start.
"""
from lib import *

serve()
PROGRAM = '''
    import sqlite3, sys
    db = sqlite3.connect(sys.argv[1] + '.db', isolation_level=None)
    db.set_trace_callback(lambda sql: None)
    free = lambda: db.execute('PRAGMA freelist_count').fetchall()[0][0]
    db.executescript('PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE log AS SELECT zeroblob(100000)')
    free(), db.executescript('BEGIN; DELETE FROM log; PRAGMA incremental_vacuum')
    print(free())
'''
free = lambda name, **env: must(call(under_run('*.db=*') + python(PROGRAM, name), cwd=TMP, **env))
need(free('control') == '0', 'the control failed')
left = free('off', PAGEFOLD_SQLITE_INTERNALS='off')
verdict(left != '0', 'free pages after incremental_vacuum: ' + left)
