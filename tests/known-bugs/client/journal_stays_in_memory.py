#!/usr/bin/python3
"""A large transaction keeps all of its journal in memory if no temporary file could be made at the moment that it passed 4 MiB.

The folder is away for one statement of 5 MB, and back for the next of 200 MB. The control keeps its folder.
Cause: the journal tries for a file only once, and has no limit in memory.
"""
from lib import *

serve()
PROGRAM = '''
folder, db = os.environ['TMPDIR'], connect('shop')
db.execute('BEGIN')
try:
    os.rename(folder, folder + sys.argv[1])
    try: db.execute('UPDATE t SET n = 1 WHERE id <= 1200')
    finally: os.rename(folder + sys.argv[1], folder)
    db.execute('UPDATE t SET n = 1 WHERE id > 1200')
except sqlite3.OperationalError: pass
print(next(int(line.split()[1]) // 1024 for line in open('/proc/self/status') if 'VmHWM' in line))
db.rollback()
'''
connect('shop').executescript('''CREATE TABLE t(id INTEGER PRIMARY KEY, n, body);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 50000) INSERT INTO t SELECT id, 2, zeroblob(3000) FROM ids''')
os.mkdir(TMP + '/spill')
peak = lambda suffix: int(python(PROGRAM, suffix, env=dict(os.environ, TMPDIR=TMP + '/spill')).communicate(timeout=100)[0])
usual, found = peak(''), peak('-away')
verdict(found > usual + 100, 'the process took %d MB, and the control %d MB' % (found, usual))
