#!/usr/bin/python3
"""`diff` and `blame` give '0' where SQLite 3.40 gives 0, in a text column that was added with `DEFAULT false`.

Cause: the row stores no value, and releases of SQLite read that default differently. `default_value` in inspect/src/table.rs asks the built-in one."""
from lib import *

server('data')
wrong = []
for name, default in ('control', '0'), ('flag', 'false'):
    run(name, 'CREATE TABLE t(id INTEGER PRIMARY KEY)', 'INSERT INTO t VALUES (1)', 'ALTER TABLE t ADD paid VARCHAR(5) DEFAULT ' + default)
    seen, shown = ask(name, 'SELECT paid FROM t'), json.loads(must('blame', name, 't', 1, '--json'))[0]['row']['paid']
    if seen != shown:
        wrong.append('%s: SQLite gives %r, and blame %r' % (name, seen, shown))
verdict(wrong, '; '.join(wrong))
