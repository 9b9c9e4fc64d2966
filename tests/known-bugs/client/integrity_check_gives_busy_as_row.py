#!/usr/bin/python3
"""On SQLite 3.44, PRAGMA integrity_check beside an open cursor gives FTS5's busy error as a row, as if a sound database were damaged.

The cursor has stayed open across a commit that another came before, so further reads are busy.
Cause: the pragma asks each module to check itself, and FTS5 turns the error of its own statement into a finding.
"""
from lib import *

use_sqlite('SQLITE_3_44')
serve()
elsewhere('d', 'CREATE TABLE t(v)', 'CREATE TABLE u(v)', 'INSERT INTO t VALUES (0), (0), (0)', 'INSERT INTO u VALUES (0)',
          'CREATE VIRTUAL TABLE search USING fts5(body)', "INSERT INTO search VALUES ('a')")
app, other = connect('d'), connect('d')
app.execute("SELECT * FROM search('a')").fetchall()
cursor = app.execute('SELECT * FROM t')
cursor.fetchone(), other.execute("INSERT INTO search VALUES ('b')"), attempt(app, 'UPDATE u SET v = 1')
outcome = attempt(app, 'PRAGMA integrity_check')
verdict(not failed(outcome) and outcome != [('ok',)], 'SQLite %s gave %s' % (sqlite3.sqlite_version, outcome))
