#!/usr/bin/python3
"""`pagefold sql` runs on the system's SQLite. For applications that have another release, an index on `round()` is then corrupt.

Cause: nothing records which SQLite writes a database. With `control` as a second argument, `--sqlite` names it."""
from lib import *

library = os.environ['SQLITE_3_51']
folder = library if os.path.isdir(library) else os.path.dirname(library)
server('data')
run('shop', 'CREATE TABLE t(price REAL)', 'INSERT INTO t VALUES (2.675)')
open(TMP + '/up.sql', 'w').write('CREATE INDEX i ON t(round(price, 2))')
must('sql', 'shop', TMP + '/up.sql', *['--sqlite', folder + '/libsqlite3.so.0'] * ('control' in sys.argv))
must('export', 'shop', TMP + '/file')
CHECK = 'import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute("PRAGMA integrity_check").fetchone())'
said = subprocess.check_output([sys.executable, '-c', CHECK, TMP + '/file'], env={'LD_LIBRARY_PATH': folder}, text=True).strip()
verdict(said != 'ok', 'SQLite 3.51 says: ' + said)
