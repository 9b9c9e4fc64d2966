#!/usr/bin/python3
"""Beside writers of another table, a transaction that rolls a large statement back to a savepoint is busy at its next write.

Nothing conflicts, and a job that starts anew fails every time. With `control` the row has 5 MB, and not 20."""
from lib import *

START = '''
import sqlite3, sys, time
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(%r)
db = sqlite3.connect('file:shop?vfs=pagefold', uri=True, timeout=30, isolation_level=None)
''' % (BIN + '/libpagefold')
VISIT = '''
while True:
    try:
        db.executescript('BEGIN; INSERT INTO visits VALUES (1); COMMIT')
    except sqlite3.OperationalError:
        db.rollback()
    time.sleep(0.01)
'''
JOB = '''
try:
    for sql in 'BEGIN', 'SAVEPOINT s', 'DELETE FROM files WHERE id = 1', 'ROLLBACK TO s', 'INSERT INTO files VALUES (NULL, 1)', 'COMMIT':
        db.execute(sql)
except sqlite3.OperationalError as error:
    sys.exit('%s: %s' % (error.sqlite_errorname, db.execute('PRAGMA pagefold_error').fetchone()[0]))
'''
server('data')
run('shop', 'CREATE TABLE files(id INTEGER PRIMARY KEY, body)', 'CREATE TABLE visits(at)',
    'INSERT INTO files VALUES (1, randomblob(%d))' % (5000000 if 'control' in sys.argv else 20000000))
children.extend(subprocess.Popen([sys.executable, '-c', START + VISIT]) for _ in range(3))
time.sleep(1)
runs = [subprocess.run([sys.executable, '-c', START + JOB], capture_output=True, text=True, timeout=100) for _ in range(6)]
errors = [it.stderr.strip() for it in runs if it.returncode]
verdict(len(errors) > 1, '%d of 6 runs failed %s' % (len(errors), sorted(set(errors))))
