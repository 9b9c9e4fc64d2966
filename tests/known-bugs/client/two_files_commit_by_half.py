#!/usr/bin/python3
"""A transaction that writes a Pagefold database and an attached local file is saved in the first alone, if the second can't be written.

A limit on the size of files stands for a full disk, and its signal for a crash. The controls have two local files, and save nothing.
Cause: our commit is final at the sync. SQLite counts on undoing each file from its journal until it has deleted the super-journal.
"""
from lib import *

serve()
os.chdir(TMP)
PROGRAM = '''
import resource, signal
name, main, action = sys.argv[1:]
db = sqlite3.connect(main, uri=True, isolation_level=None)
db.executescript("ATTACH './%s-outbox.db' AS aux; CREATE TABLE orders(n); CREATE TABLE aux.outbox(n)" % name)
db.executescript('BEGIN; INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (zeroblob(500000))')
signal.signal(signal.SIGXFSZ, getattr(signal, action))
resource.setrlimit(resource.RLIMIT_CORE, (0, 0)), resource.setrlimit(resource.RLIMIT_FSIZE, (100000, 100000))
try: db.execute('COMMIT')
except sqlite3.Error: sys.exit(3)
'''


def is_half_saved(name, query, action):
    main = 'file:%s%s' % (name, query)
    status = python(PROGRAM, name, main, action).wait(60)
    need(status in (3, -signal.SIGXFSZ), 'the commit met no fault')
    count = lambda uri, table: sqlite3.connect(uri, uri=True).execute('SELECT count(*) FROM ' + table).fetchall()
    return count(main, 'orders') != count(name + '-outbox.db', 'outbox')


FAULTS = {'crash': 'SIG_DFL', 'full': 'SIG_IGN'}
need(not any(is_half_saved('local-' + name, '', action) for name, action in FAULTS.items()), 'a control was saved by half')
halves = {name: is_half_saved(name, '?vfs=pagefold', action) for name, action in FAULTS.items()}
verdict(any(halves.values()), 'one file is saved without the other: %s' % halves)
