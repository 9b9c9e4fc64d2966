#!/usr/bin/python3
"""Where Python's `sqlite3` has sent BEGIN, a query succeeds after a failure, without the transaction's earlier rows.
C code in the same process that begins as that driver does has its lone writes confirmed there, and never saved.

Cause: statements run in the empty transaction, so that a program which never rolls back comes to its `commit()`. That program
must still recover.
"""

import ctypes
import os
import signal
import sqlite3

os.environ["PAGEFOLD_TIMEOUT"] = "2"
from rig.c_interface import Db, S, elsewhere
from rig.connections import SERIES, attempt, failed
from rig.processes import sh
from rig.programs import serve
from rig.script import TMP, need, verdict

BEGIN = """
#include <string.h>
int sqlite3_prepare_v2(), sqlite3_step(), sqlite3_finalize();
int begin(void *db) {
    char text[16];
    void *statement;
    sqlite3_prepare_v2(db, strcpy(text, "BEGIN "), -1, &statement, 0L);
    sqlite3_step(statement);
    return sqlite3_finalize(statement);
}
"""


def set_up(name):
    view = "CREATE VIEW lines AS SELECT * FROM log"
    cold = f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q"
    elsewhere(name, "CREATE TABLE log(line)", "CREATE TABLE rooms AS SELECT 1 AS n", view, cold)


def meet_outage(db):
    server.send_signal(signal.SIGSTOP)
    outcome = attempt(db, "SELECT sum(length(v)) FROM cold")
    server.send_signal(signal.SIGCONT)
    need(failed(outcome), "the read did not fail")


def recovers(app):
    for _ in range(5):
        try:
            app.execute("SELECT n FROM rooms").fetchall()
            app.execute("INSERT INTO log VALUES ('job')")
            app.commit()
        except sqlite3.Error:
            continue
        return True
    return False


server = serve()
set_up("python")
app = sqlite3.connect("file:python?vfs=pagefold", uri=True, timeout=20)
app.execute("INSERT INTO log VALUES ('order')")
meet_outage(app)
queries = ["SELECT count(*) FROM log", "SELECT count(*) FROM lines", "DELETE FROM log RETURNING 1"] * 3
answered = [sql for sql in queries if not failed(attempt(app, sql))]
has_recovered = recovers(app) and elsewhere("python", "SELECT line FROM log") == [("job",)]

set_up("c")
sh(f"cc -std=gnu17 -shared -fPIC -o {TMP}/begin.so -x c - -l:libsqlite3.so.0", input=BEGIN)
db = Db("c", timeout=20_000)
db.execute("SELECT n FROM rooms")
first = db.prepare("INSERT INTO log VALUES ('order')")
db.check(ctypes.CDLL(f"{TMP}/begin.so").begin(db.p))
first.fetchall()
meet_outage(db)
confirmed = sum(not failed(attempt(db, "INSERT INTO log VALUES ('lone')")) for _ in range(4))
S.sqlite3_finalize(first.p)
db.close()
lost = confirmed - len(elsewhere("c", "SELECT line FROM log"))
verdict(answered or lost or not has_recovered, f"answered: {answered}; recovered: {has_recovered}; lone writes lost: {lost}")
