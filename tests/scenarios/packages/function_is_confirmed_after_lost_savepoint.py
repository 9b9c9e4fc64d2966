#!/usr/bin/python3
"""`pagefold.transaction(db, fn)` returns with only its last part saved, if an outage has failed one of its savepoints.

The I/O error ends the whole transaction, and the next item's RELEASE commits by itself. That should raise "only a part of its
work is saved", but `PRAGMA pagefold_transaction = unsaved` says false. The empty transaction that the late ROLLBACK TO leaves
has the lost one's number, and `watch_for_unsaved` (crates/sqlite/src/database/statements.rs) takes its RELEASE for a commit. In
the control the item raises an error of its own.
"""

import json
import os

from rig.applications import py, serve
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
PROGRAM = """
    import json, os, signal, sqlite3
    db, server, items = CONNECTION, int(sys.argv[2]), []
    def check():
        if CONTROL:
            raise sqlite3.IntegrityError('sold out')
        os.kill(server, signal.SIGSTOP)
        try:
            db.execute('SELECT sum(length(v)) FROM cold').fetchall()
        finally:
            os.kill(server, signal.SIGCONT)
    def item(n):
        db.execute('SAVEPOINT item')
        try:
            db.execute('INSERT INTO log VALUES (?)', [n])
            if n == 1:
                check()
        except sqlite3.Error:
            db.execute('ROLLBACK TO item')
            raise
        finally:
            db.execute('RELEASE item')
    def order():
        db.execute("INSERT INTO log VALUES ('order')")
        for n in range(3):
            try:
                item(n)
                items.append(n)
            except sqlite3.Error:
                pass
    try:
        pagefold.transaction(db, order)
        print(json.dumps(['order', *items]))
    except sqlite3.Error:
        print('null')
"""
for connection in "pagefold.connect('shop')", "sqlite3.connect(pagefold.uri('shop'), uri=True)":
    db.execute("DELETE FROM log")
    told = json.loads(must(py(PROGRAM.replace("CONNECTION", connection), server.pid)))
    rows = [line for (line,) in db.execute("SELECT line FROM log")]
    if told and told != rows:
        verdict(True, f"confirmed on {connection}: {told}; saved: {rows}")
verdict(False, "nothing was confirmed that is not saved")
