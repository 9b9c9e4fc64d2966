#!/usr/bin/python3
"""Beside other writers, an ALTER TABLE that checks its table is busy at every try if the trace callback queries the connection.

Nothing is saved. The control, whose callback runs nothing, succeeds at its second try.
Cause: the retry is to see the file's true length. The query that runs as its BEGIN IMMEDIATE starts takes that snapshot, and lets it go.
"""
from lib import *

serve()


def is_busy_for_good(name, sql):
    app, other, inside = Db(name), Db(name), []
    app.execute('CREATE TABLE t(n)')
    overlap(app, other)

    def log():
        if sql and not inside:
            inside.append(1), attempt(app, sql), inside.pop()
        return 0

    callback, outcomes = C.CFUNCTYPE(C.c_int)(log), []
    S.sqlite3_trace_v2(app.p, 1, callback, None)
    for _ in range(5):
        app.execute('BEGIN IMMEDIATE'), app.execute('INSERT INTO t VALUES (1)')
        outcomes.append(attempt(app, 'ALTER TABLE t ADD m CHECK (1)'))
        app.execute('ROLLBACK')
    app.close()
    return all(map(failed, outcomes))


need(not is_busy_for_good('control', None), 'the control failed')
verdict(is_busy_for_good('queried', 'SELECT count(*) FROM t'), 'five tries in a row were busy')
