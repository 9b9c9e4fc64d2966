#!/usr/bin/python3
"""`diff` calls every row updated if one column has been renamed and another added.

Cause: `TableDiff::new` in inspect/src/diff/mod.rs sees a renaming only if both sides have as many columns."""
from lib import *

server('data')
since = run('shop', 'CREATE TABLE t(id INTEGER PRIMARY KEY, a)', "INSERT INTO t VALUES (1, 'x'), (2, 'y')")
run('shop', 'ALTER TABLE t RENAME a TO b', 'ALTER TABLE t ADD c')
rows = json.loads(must('diff', 'shop', '--from', since, '--json'))['rows']
verdict(rows, 'no row has changed, and diff gives %s' % rows)
