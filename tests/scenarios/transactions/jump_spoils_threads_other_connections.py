#!/usr/bin/python3
"""Once a busy handler has been left by a jump, as by Ruby's `Timeout`, that thread's other connections save a failed
transaction in part, and their busy timeout does not sleep. So it is after a jump out of an authorizer.

Cause: the thread still counted as inside a call of SQLite's to the extension, so its statements passed for the extension's own.
The control makes no jump.
"""

import os
import signal
import time

from rig.applications import serve
from rig.c_interface import Db, S, elsewhere, jump_out_of_authorizer, jump_out_of_wait
from rig.connections import attempt, failed
from rig.script import CONTROL, TMP, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "2"
server = serve()
numbers = "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 300)"
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {numbers} SELECT randomblob(900) AS v FROM c")
holder = Db("other")
holder.execute("CREATE TABLE t(a)")
holder.execute("BEGIN EXCLUSIVE")
if not CONTROL:
    jump_out_of_wait(Db("other"), "BEGIN EXCLUSIVE")
    jump_out_of_authorizer(Db("third"), f"ATTACH '{TMP}/local.db' AS local; CREATE TABLE local.t(a)")

app = Db("shop", timeout=20_000)
app.execute("BEGIN")
app.execute("INSERT INTO log VALUES ('order')")
server.send_signal(signal.SIGSTOP)
need(failed(attempt(app, "SELECT sum(length(v)) FROM cold")), "the read did not fail")
server.send_signal(signal.SIGCONT)
attempt(app, "INSERT INTO log VALUES ('item')")
attempt(app, "COMMIT")
rows = elsewhere("shop", "SELECT line FROM log")

began = time.monotonic()
S.sqlite3_sleep(100)
has_slept = time.monotonic() - began >= 0.1
verdict(rows or not has_slept, f"saved: {rows}, and SQLite's sleep {'works' if has_slept else 'returns at once'}")
