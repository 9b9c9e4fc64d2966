#!/usr/bin/python3
"""The last column is dropped and one is added. `diff` gives the dropped column's values as the new one's past.

Cause: `TableDiff::new` in inspect/src/diff/mod.rs takes a new name in an old place for a renaming."""
from lib import *

server('data')
since = run('shop', 'CREATE TABLE t(id INTEGER PRIMARY KEY, is_admin BOOLEAN)', 'INSERT INTO t VALUES (1, 1)')
run('shop', 'ALTER TABLE t DROP is_admin', 'ALTER TABLE t ADD balance REAL DEFAULT 0')
verdict('1 → (dropped)' not in show('diff', 'shop', '--from', since).stdout, 'the loss of is_admin = 1 must be shown')
