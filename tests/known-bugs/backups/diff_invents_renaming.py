#!/usr/bin/python3
"""One commit drops the last column and adds one. `diff` gives the dropped column's values as the new one's past.

Cause: with no proof, `guess` in inspect/src/diff/renaming.rs takes a new name in an old place for a renaming."""
from lib import *

server('data')
START = 'CREATE TABLE t(id INTEGER PRIMARY KEY, is_admin)', 'INSERT INTO t VALUES (1, 1)'
DROP, ADD, FILL = 'ALTER TABLE t DROP is_admin', 'ALTER TABLE t ADD balance', 'UPDATE t SET balance = 5'
REBUILD = 'CREATE TABLE u(id INTEGER PRIMARY KEY, balance)', 'INSERT INTO u SELECT id, 5 FROM t', 'DROP TABLE t', 'ALTER TABLE u RENAME TO t'
since = {name: run(name, *START) for name in ['together', 'filled', 'rebuilt', 'copied', 'restored']}
run('together', 'BEGIN', DROP, ADD, 'COMMIT')
run('filled', DROP, 'BEGIN', ADD, FILL, 'COMMIT')
run('rebuilt', *REBUILD)
other = sqlite3.connect(':memory:')
other.executescript('CREATE TABLE t(id INTEGER PRIMARY KEY, balance); INSERT INTO t VALUES (1, 5)')
other.backup(connect('copied'))
good, since['restored'] = since['restored'], run('restored', DROP, ADD, FILL)
must('restore', 'restored', '--version', good)
wrong = [name for name in since if '→ (dropped)' not in show('diff', name, '--from', since[name]).stdout]
verdict(wrong, 'the dropped column must be shown, and is not in %s' % wrong)
