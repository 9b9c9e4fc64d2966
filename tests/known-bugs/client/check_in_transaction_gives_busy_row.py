#!/usr/bin/python3
"""On SQLite 3.44 with writers=one, integrity_check in an overtaken transaction gives a busy error as a finding.

That release checks a full-text index by an INSERT, which can't have the lock on an old snapshot. A local file in WAL mode does the same.
"""
from lib import *

use_sqlite('SQLITE_3_44')
serve()


def check(reader, other, is_overtaken):
    reader.executescript("CREATE VIRTUAL TABLE ft USING fts5(t); INSERT INTO ft VALUES ('a'); CREATE TABLE t(x)")
    reader.execute('BEGIN')
    reader.execute('SELECT * FROM t').fetchall()
    if is_overtaken:
        other.execute('INSERT INTO t VALUES (1)')
    return reader.execute('PRAGMA integrity_check').fetchall()


need(check(connect('control', '&writers=one'), None, False) == [('ok',)], 'the control failed')
need(check(local('file'), local('file'), True) != [('ok',)], 'a local file no longer does the same')
rows = check(connect('shop', '&writers=one'), connect('shop'), True)
verdict(rows != [('ok',)], str(rows))
