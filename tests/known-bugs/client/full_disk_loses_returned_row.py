#!/usr/bin/python3
"""A row that RETURNING has given outside a transaction is lost if its journal is in a temporary file, and that can grow no more.

A limit on the size of files stands for a disk that fills up once the row is out. The control has none.
Cause: SQLite journals page 1 at the commit.
"""
from lib import *

serve()
PROGRAM = '''
import resource
db = connect('shop')
cursor = db.execute('UPDATE t SET n = n + 1 RETURNING n')
print(cursor.fetchone()[0])
resource.setrlimit(resource.RLIMIT_FSIZE, [int(sys.argv[1])] * 2)
cursor.close()
'''
connect('shop').executescript('''CREATE TABLE t(id INTEGER PRIMARY KEY, n, body);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 1500) INSERT INTO t SELECT id, 2, zeroblob(3000) FROM ids''')


def is_saved(limit):
    given = int(python(PROGRAM, limit).communicate(timeout=100)[0])
    return elsewhere('shop', 'SELECT n FROM t WHERE id = 1') == [(given,)]


need(is_saved(1 << 40), 'the control failed')
verdict(not is_saved(1 << 20), 'a row was given, and not saved')
