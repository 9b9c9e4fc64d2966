#!/usr/bin/python3
"""Beside other writers, the first time that an INSERT ... RETURNING is left open, the next query fails, and the next write is SQLITE_READONLY.

The query is busy. The table has loose ids, and the statement has so far always
been finished before the next one. Nobody conflicts with it.
Cause: such a statement gets its loose id from a marking row in SQLite's pages, which no other statement may see. So the transaction is failed.
"""
from rig.c_interface import Db, ROW
from rig.connections import attempt, failed, overlap
from rig.programs import pf, serve
from rig.script import need, verdict

serve()
app, other = Db('d'), Db('d')
app.execute('CREATE TABLE t(k TEXT PRIMARY KEY, v)'), app.execute("INSERT INTO t VALUES ('first', 0)")
need(pf('set', 'd', 'ids', 'declared').returncode == 0, 'the setting was refused')
overlap(app, other)
ADD = 'INSERT INTO t(v) VALUES (1) RETURNING rowid'


def begin_after_gap():
    for sql in 'BEGIN IMMEDIATE', 'INSERT INTO t(v) VALUES (0)', 'ROLLBACK', 'BEGIN IMMEDIATE':
        app.execute(sql)


for _ in range(3):
    begin_after_gap(), app.execute(ADD), app.execute('COMMIT')
begin_after_gap()
insert = app.prepare(ADD)
need(insert.step() == ROW, 'no row')
outcomes = [attempt(app, sql) for sql in ('SELECT count(*) FROM t NOT INDEXED', "UPDATE t SET v = 2 WHERE k = 'first'")]
verdict(any(map(failed, outcomes)), 'the query and the write gave %s' % outcomes)
