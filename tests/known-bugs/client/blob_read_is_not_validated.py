#!/usr/bin/python3
"""What a blob that is open for writing reads is not validated in two rare cases, so two transactions commit that fit no serial order.

Each reads the row that the other changes, and one of them reads through such a blob, from a page that SQLite has cached:
  - hook: inside an update hook. SQLite's documents forbid a hook to use its connection, but it works on a local file.
  - counts: between a query's rows, after sqlite3_db_status has reset the count of cache hits and the blob has made up the same number again.
The control reads between a query's rows with no reset.
Cause: SQLite makes no call to the file for such a read. Its count of page accesses is the only sign, and is known only for queries.
"""
from lib import *

serve()
CACHE_HIT = 7


def hits(app, reset):
    now, most = C.c_int(), C.c_int()
    S.sqlite3_db_status(app.p, CACHE_HIT, C.byref(now), C.byref(most), reset)
    return now.value


def both_commit(how):
    app, other = Db(how), Db(how, timeout=300)
    app.execute('CREATE TABLE t(id INTEGER PRIMARY KEY, v)'), app.execute("INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a')")
    overlap(app, other)
    seen = C.create_string_buffer(1)

    def read_row_2(*_):
        blob = P()
        S.sqlite3_blob_open(app.p, b'main', b't', b'v', C.c_int64(2), 1, C.byref(blob))
        S.sqlite3_blob_read(blob, seen, 1, 0), S.sqlite3_blob_close(blob)

    hook = C.CFUNCTYPE(None, P, C.c_int, P, P, C.c_int64)(read_row_2)
    how == 'hook' and S.sqlite3_update_hook(app.p, hook, None)
    app.execute('BEGIN IMMEDIATE'), app.execute("UPDATE t SET v = 'b' WHERE id = 1")
    if how != 'hook':
        query = app.prepare('SELECT v FROM t WHERE id = 3')
        query.step()
        before = hits(app, how == 'counts')
        read_row_2()
        for _ in range(1000):
            hits(app, False) < before and read_row_2()
        query.finalize()
    need(seen.raw == b'a', 'the blob was not read')
    has_other_committed = attempt(other, "UPDATE t SET v = 'b' WHERE id = 2 AND (SELECT v FROM t WHERE id = 1) = 'a' RETURNING v") == [('b',)]
    return has_other_committed and not failed(attempt(app, 'COMMIT'))


need(not both_commit('control'), 'the control failed')
shown = [how for how in ('hook', 'counts') if both_commit(how)]
verdict(shown, "each read the other's row before its change, and both committed: %s" % shown)
