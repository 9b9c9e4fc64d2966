#!/usr/bin/python3
"""A transaction that writes a Pagefold database and an attached local file can be saved in the first alone.

  crash  the process dies after our commit, just before it deletes the super-journal
  wal    the attached file is in WAL mode, and can't be written. A limit on the size of files stands for a full disk
A local main database in WAL mode, in place of Pagefold's, is saved alone in both. With rollback journals in two local files, a crash saves nothing.
Cause: SQLite decides about the attached file by that file's own journal, which no commit elsewhere can change in the same step.
"""
from lib import *

serve()
os.chdir(TMP)
PROGRAM = '''
import ctypes as C, resource, signal
name, main, mode, fault = sys.argv[1:]
db = sqlite3.connect(main, uri=True, isolation_level=None)
db.executescript("ATTACH './%s-outbox.db' AS aux; PRAGMA main.journal_mode = %s" % (name, mode))
fault == 'wal' and db.executescript('PRAGMA aux.journal_mode = WAL')
db.executescript('CREATE TABLE orders(n); CREATE TABLE aux.outbox(n)')
db.executescript('BEGIN; INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (zeroblob(500000))')
if fault == 'wal':
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN), resource.setrlimit(resource.RLIMIT_FSIZE, (100000, 100000))
else:
    find, die = C.CDLL('libsqlite3.so.0').sqlite3_vfs_find, C.CFUNCTYPE(C.c_int)(lambda: os._exit(3))
    find.restype, SET_SYSTEM_CALL = C.POINTER(C.c_void_p), 18
    unix = find(b'unix')
    C.CFUNCTYPE(C.c_int, C.c_void_p, C.c_char_p, type(die))(unix[SET_SYSTEM_CALL])(unix, b'unlink', die)
try: db.execute('COMMIT')
except sqlite3.Error: sys.exit(3)
'''


def is_half_saved(query, mode, fault):
    name = '%s-%s-%d' % (mode, fault, len(query))
    main = 'file:%s%s' % (name, query)
    need(python(PROGRAM, name, main, mode, fault).wait(60) == 3, 'the commit met no fault')
    count = lambda uri, table: sqlite3.connect(uri, uri=True).execute('SELECT count(*) FROM ' + table).fetchall()
    return count(main, 'orders') != count(name + '-outbox.db', 'outbox')


FAULTS = 'crash', 'wal'
need(not is_half_saved('', 'delete', 'crash'), 'two files with rollback journals were saved by half')
need(all(is_half_saved('', 'wal', fault) for fault in FAULTS), 'a local file in WAL mode did better')
halves = {fault: is_half_saved('?vfs=pagefold', 'delete', fault) for fault in FAULTS}
verdict(any(halves.values()), 'one file is saved without the other, as with a local file in WAL mode: %s' % halves)
