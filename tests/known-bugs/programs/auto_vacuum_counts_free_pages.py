#!/usr/bin/python3
"""With `auto_vacuum`, a program that deletes rows until `page_count` falls deletes them all, if it has a trace callback of its own.

So does one with PAGEFOLD_SQLITE_INTERNALS=off. `freelist_count` never reaches 0 either. The control has neither, and keeps most rows.
Cause: the mode stays 0, and our trace callback takes the free pages out of both answers by writing to SQLite's private memory.
"""
from lib import *

serve()
PROGRAM = '''
    import sqlite3, sys
    db = sqlite3.connect(sys.argv[1] + '.db', isolation_level=None)
    if sys.argv[1] == 'callback':
        db.set_trace_callback(lambda sql: None)
    number = lambda sql: db.execute(sql).fetchall()[0][0]
    db.executescript("""PRAGMA auto_vacuum = FULL; CREATE TABLE log(id INTEGER PRIMARY KEY, line);
        WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 1000) INSERT INTO log SELECT i, zeroblob(1000) FROM c""")
    limit = number('PRAGMA page_count') * 9 // 10
    while number('PRAGMA page_count') > limit and number('SELECT count(*) FROM log'):
        db.execute('DELETE FROM log WHERE id IN (SELECT id FROM log ORDER BY id LIMIT 50)')
    print(number('SELECT count(*) FROM log'))
'''
rows_kept = lambda name, **env: int(must(call(under_run('*.db=*') + python(PROGRAM, name), cwd=TMP, **env)))
need(rows_kept('control') >= 800, 'the control failed')
kept = {'own callback': rows_kept('callback'), 'internals off': rows_kept('off', PAGEFOLD_SQLITE_INTERNALS='off')}
verdict(min(kept.values()) < 800, 'rows of 1000 that are left after shrinking by a tenth: %s' % kept)
