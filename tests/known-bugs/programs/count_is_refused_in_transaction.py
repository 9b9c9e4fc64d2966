#!/usr/bin/python3
"""With `auto_vacuum` and PAGEFOLD_SQLITE_INTERNALS=off, `page_count` is refused inside a transaction once a page is free.

diskcache asks for it there in every `set`, and so fails. The control has the internals on.
Cause: the count would include the free pages, and its row can't be changed. A program that deletes rows until it falls would delete them all.
"""
from lib import *

serve()
PROGRAM = '''
    import sqlite3, sys
    db = sqlite3.connect(sys.argv[1] + '.db', isolation_level=None)
    db.executescript('PRAGMA auto_vacuum = FULL; CREATE TABLE log AS SELECT zeroblob(100000); DELETE FROM log; BEGIN IMMEDIATE')
    try:
        print(db.execute('PRAGMA page_count').fetchall()[0][0])
    except sqlite3.OperationalError as error:
        print(error)
'''
count = lambda name, **env: must(call(under_run('*.db=*') + python(PROGRAM, name), cwd=TMP, **env))
need(count('control') == '2', 'the control failed')
answer = count('off', PAGEFOLD_SQLITE_INTERNALS='off')
verdict(answer != '2', 'page_count gave: ' + answer)
