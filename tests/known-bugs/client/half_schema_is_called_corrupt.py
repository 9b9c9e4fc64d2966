#!/usr/bin/python3
"""On SQLite 3.55, a schema that fails to load beside an open cursor has every statement give SQLITE_CORRUPT until that cursor is closed.

The database is sound. An outage is waited out for ten minutes, so here the read fails because the token has expired.
Cause: SQLite puts off dropping the half that it has loaded, and then loads the schema again on top of that, before any call to the file.
"""
from lib import *

use_sqlite('SQLITE_3_55')
open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda *more: pf('token', '--key', TMP + '/key', '--database', '*', '--access', 'write', *more).stdout.strip()
os.environ['PAGEFOLD_TOKEN'] = token()
serve('--token-keys', TMP + '/trusted')
elsewhere('d', *('CREATE TABLE t%d(v /* %s */)' % (n, 'x' * 2000) for n in range(10)), 'INSERT INTO t0 VALUES (1), (2), (3)')
os.environ['PAGEFOLD_CACHE'] = '0B'
app = connect('d', '&token=' + token('--expires', '6s'))
cursor = app.execute('SELECT * FROM t0')
app.execute('PRAGMA writable_schema = RESET'), app.execute('PRAGMA shrink_memory')
time.sleep(8)
outcomes = [attempt(app, 'SELECT * FROM t9') for _ in range(2)]
need(failed(outcomes[0]), 'the read did not fail')
verdict('CORRUPT' in str(outcomes), 'the queries gave %s' % outcomes)
