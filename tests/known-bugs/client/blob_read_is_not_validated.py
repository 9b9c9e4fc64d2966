#!/usr/bin/python3
"""That a blob which is opened for writing has found no row is not validated in rare cases, so two transactions commit that fit no serial order.

One looks for a row that the other inserts, and changes a row that the other reads. It looks from inside an update hook, which SQLite's
documents forbid, and makes another call there, which clears the error. The control makes no such call.
The same goes for a blob beside a query, if sqlite3_db_status has reset the count of cache hits and blobs make up the same number again.
Cause: SQLite has the page in its cache, and traces nothing for a blob that misses its row. The error is the only sign.
"""
from lib import *

serve()


def both_commit(how):
    app, other = Db(how), Db(how, timeout=300)
    app.execute('CREATE TABLE t(id INTEGER PRIMARY KEY, v)'), app.execute("INSERT INTO t VALUES (1, 'a'), (3, 'a')")
    overlap(app, other)
    codes = []

    def look_for_row_2(*_):
        codes.append(S.sqlite3_blob_open(app.p, b'main', b't', b'v', C.c_int64(2), 1, C.byref(P())))
        how == 'cleared' and app.prepare('SELECT 1').finalize()

    hook = C.CFUNCTYPE(None, P, C.c_int, P, P, C.c_int64)(look_for_row_2)
    S.sqlite3_update_hook(app.p, hook, None)
    app.execute('BEGIN IMMEDIATE'), app.execute("UPDATE t SET v = 'b' WHERE id = 1")
    need(codes == [1], 'the blob did not miss its row')
    has_other_committed = attempt(other, "INSERT INTO t VALUES (2, (SELECT v FROM t WHERE id = 1)) RETURNING v") == [('a',)]
    return has_other_committed and not failed(attempt(app, 'COMMIT'))


need(not both_commit('control'), 'the control failed')
verdict(both_commit('cleared'), "each looked at the other's row before its change, and both committed")
