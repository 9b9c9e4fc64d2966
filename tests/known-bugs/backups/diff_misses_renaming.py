#!/usr/bin/python3
"""`diff` calls every row updated if one commit renames a column, writes to it, and adds another.

Cause: `in_one_step` in inspect/src/diff/renaming.rs can't tell that from a drop and an addition."""
from lib import *

server('data')
since = run('shop', 'CREATE TABLE t(id INTEGER PRIMARY KEY, a)', "INSERT INTO t VALUES (1, 'x'), (2, 'y')")
run('shop', 'BEGIN', 'ALTER TABLE t RENAME a TO b', 'ALTER TABLE t ADD c', "UPDATE t SET b = 'z' WHERE id = 1", 'COMMIT')
rows = json.loads(must('diff', 'shop', '--from', since, '--json'))['rows']
verdict(len(rows) != 1, 'one row has changed, and diff gives %s' % rows)
