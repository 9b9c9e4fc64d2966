#!/usr/bin/python3
"""Under `pagefold run`, the file name that a connection reports can't be opened, and lies in the working directory and not the file's folder.

The control is the same program on a local file.
"""
from lib import *

serve()
os.mkdir(TMP + '/storage')
PROGRAM = '''
    import os, sqlite3, sys
    db = sqlite3.connect(sys.argv[1]); db.execute('CREATE TABLE t(x)')
    [(_, _, path)] = db.execute('PRAGMA database_list')
    print(os.path.basename(os.path.dirname(path)))
    try: print(sqlite3.connect(path).execute('SELECT count(*) FROM t').fetchone()[0])
    except sqlite3.Error as error: print(error)
'''
need(must(call(python(PROGRAM, 'storage/local.db'), cwd=TMP)) == 'storage\n0', 'the control failed')
out = must(call(under_run(TMP + '/storage/app.db=shop') + python(PROGRAM, 'storage/app.db'), cwd=TMP))
verdict(out != 'storage\n0', 'its folder, and a second connection: %s' % out.splitlines())
