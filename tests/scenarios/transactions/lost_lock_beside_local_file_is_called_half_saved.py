#!/usr/bin/python3
"""A local main database attaches one of Pagefold's, writes both and loses the lock. If the transaction has spilled its cache,
COMMIT gives SQLITE_IOERR_WRITE and says that the local file "has saved its part". Neither file has saved anything.

Promises: D10, D29, D69. Cause: `sync` in sqlite/src/database/commit.rs takes any changed file that comes earlier for saved
(`is_behind_changes`), though one with a rollback journal is undone. In the control the transaction is small, and is busy.
"""

import json
import signal
import sqlite3

from rig.lone import connect, python
from rig.programs import serve
from rig.script import CONTROL, TMP, need, verdict

serve()
other = connect("shop")
other.executescript("CREATE TABLE booking(scan); CREATE TABLE visit(n)")
holder = python(
    """
    db = sqlite3.connect(sys.argv[1], uri=True, isolation_level=None)
    db.execute('CREATE TABLE outbox(mail)')
    db.execute("ATTACH 'file:shop?vfs=pagefold' AS shop")
    db.execute('BEGIN IMMEDIATE')
    db.execute('INSERT INTO booking VALUES(zeroblob(?))', [int(sys.argv[2])])
    db.execute('INSERT INTO outbox VALUES(1)')
    print('locked'); input()
    try:
        db.execute('COMMIT')
        print('["saved", ""]')
    except sqlite3.Error as error:
        print(json.dumps([error.sqlite_errorname, db.execute('PRAGMA shop.pagefold_error').fetchone()[0]]))
    db.close()""",
    TMP + "/local.db",
    100 if CONTROL else 4_000_000,
)
need(holder.stdout.readline() == "locked\n", "the holder did not get the lock")
holder.send_signal(signal.SIGSTOP)
other.execute("INSERT INTO visit VALUES(1)")
holder.send_signal(signal.SIGCONT)
code, why = json.loads(holder.communicate("\n", timeout=60)[0])
mails = sqlite3.connect(TMP + "/local.db").execute("SELECT count(*) FROM outbox").fetchone()[0]
verdict(not code.startswith("SQLITE_BUSY") or mails, f"COMMIT gave {code} ({why}), and the local file has {mails} rows")
