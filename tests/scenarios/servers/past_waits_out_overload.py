"""A version inside the window opens while its server is overloaded. SQLITE_CANTOPEN would say that it had expired.

A hundred threads read while the server gets almost no time for some seconds. Control: the server is left alone.
"""

import os
import signal
import sqlite3
import time

from rig.connections import connect
from rig.programs import serve
from rig.script import CONTROL, in_thread, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "120"
server, refusals, opened, is_over = serve(), [], [], False
connect("shop").executescript("CREATE TABLE t(x); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")


def read_present():
    db = sqlite3.connect("file:shop?vfs=pagefold", uri=True, timeout=120)
    while not is_over:
        db.execute("SELECT count(*) FROM t").fetchall()
        time.sleep(0.02)


def read_past():
    while not is_over:
        try:
            db = sqlite3.connect("file:shop?vfs=pagefold&version=2", uri=True, timeout=120)
            opened.append(db.execute("SELECT count(*) FROM t").fetchall())
            db.close()
        except sqlite3.Error as error:
            refusals.append(error.sqlite_errorname)
        time.sleep(0.02)


threads = [in_thread(read) for read in [read_present] * 100 + [read_past] * 4]
time.sleep(2)
for pulse in range(0 if CONTROL else 50):
    server.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    server.send_signal(signal.SIGCONT)
    time.sleep(0.0001 * 2 ** (pulse % 5))
is_over = True
for thread in threads:
    thread.join()
need(opened and all(rows == [(1,)] for rows in opened), f"the past gave {opened[:3]}")
verdict(refusals, f"version 2 was opened {len(opened)} times, and refused {len(refusals)} times {set(refusals) or ''}")
