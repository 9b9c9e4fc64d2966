#!/usr/bin/python3
"""A connection that only ever reads gets SQLITE_BUSY from `BEGIN; SELECT; PRAGMA integrity_check`, with no fault, if the
process's other transactions that began with that SELECT went on to write.

Breaks B10 and D10. X30 admits this only for write transactions, and X22 only a wait for the lock. Cause (from reading): the
write predictor takes the reader for a writer, and so gives it a padded file. Control: the process has no such writers.
"""

import os
import sqlite3
import subprocess
from time import sleep

from rig.connections import connect, one, start_python
from rig.machines import isolate
from rig.processes import spawn
from rig.script import BIN, CONTROL, give_up, verdict

isolate()
os.environ["PAGEFOLD_URL"] = "pagefold://127.0.0.1:7433"
spawn([BIN + "/pagefold", "serve"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline()
c, reader = connect("shop", timeout=5), connect("shop", timeout=5)
c.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES(1,0),(2,0)")
writer = start_python('c = connect("shop")\nwhile 1: c.execute("UPDATE t SET n=n+1 WHERE id=2"); time.sleep(.002)')
sleep(1)
if writer.poll() is not None:
    give_up("the other writer has ended")
failed = []
for _round in range(10):
    for _i in range(0 if CONTROL else 100):
        try:
            c.execute("BEGIN")
            one(c, "SELECT n FROM t WHERE id=1")
            c.execute("UPDATE t SET n=n+1 WHERE id=1")
            c.execute("COMMIT")
        except sqlite3.OperationalError:
            c.execute("ROLLBACK")
    try:
        reader.execute("BEGIN")
        one(reader, "SELECT n FROM t WHERE id=1")
        one(reader, "PRAGMA main.integrity_check")
    except sqlite3.OperationalError as e:
        failed.append(e.sqlite_errorname)
    reader.execute("ROLLBACK")
verdict(failed, (f"{len(failed):.0f} of 10 transactions of a connection that only ever reads failed: {set(failed)}"))
