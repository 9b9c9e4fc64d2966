#!/usr/bin/python3
"""That a blob which is opened for writing has found no row is not validated, if the application hides every sign of it.

Beside an open query it resets SQLite's count of cache hits, opens such blobs until the count is the same again, and clears
their error. Two transactions then commit that fit no serial order. The control does not reset the count. Cause: SQLite has
the page in its cache, and traces nothing for a blob that misses its row. The count and the error are the only signs."""

from rig.c_interface import ROW, C, Db, P, S
from rig.connections import attempt, failed
from rig.programs import serve
from rig.script import need, verdict

serve("--force-rows")
CACHE_HIT = 7


def both_commit(name, resets):
    app, other = Db(name), Db(name, timeout=300)
    app.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, v)"), app.execute("INSERT INTO t VALUES (1, 'a'), (3, 'a')")

    def hits(reset=0):
        now = C.c_int()
        S.sqlite3_db_status(app.p, CACHE_HIT, C.byref(now), C.byref(C.c_int()), reset)
        return now.value

    app.execute("BEGIN IMMEDIATE"), app.execute("UPDATE t SET v = 'b' WHERE id = 1")
    query = app.prepare("SELECT v FROM t WHERE id = 3")
    need(query.step() == ROW, "no row")
    wanted = hits(1) if resets else hits() + 1
    need(wanted, "there were no hits")
    while hits() < wanted:
        need(S.sqlite3_blob_open(app.p, b"main", b"t", b"v", C.c_int64(2), 1, C.byref(P())) == 1, "the blob did not miss its row")
    app.prepare("SELECT 1").finalize(), query.step(), query.finalize()
    has_other_committed = attempt(other, "INSERT INTO t VALUES (2, (SELECT v FROM t WHERE id = 1)) RETURNING v") == [("a",)]
    return has_other_committed and not failed(attempt(app, "COMMIT"))


need(not both_commit("control", False), "the control failed")
verdict(both_commit("reset", True), "each looked at the other's row before its change, and both committed")
