#!/usr/bin/python3
"""The backup API overwrites a database with one that has another column in an old place. `diff` takes that for renamed.

Cause: `in_one_step` in inspect/src/diff/renaming.rs sees one change of the schema, as after a renaming and an update."""
from lib import *

server('data')
since = run('shop', 'CREATE TABLE t(id INTEGER PRIMARY KEY, is_admin)', 'INSERT INTO t VALUES (1, 1)')
other = sqlite3.connect(':memory:')
other.executescript('CREATE TABLE t(id INTEGER PRIMARY KEY, balance); INSERT INTO t VALUES (1, 5)')
other.backup(connect('shop'))
verdict('1 → (dropped)' not in show('diff', 'shop', '--from', since).stdout, 'the loss of is_admin = 1 must be shown')
