#!/usr/bin/python3
"""A Python program that never rolls back keeps failing after an outage, if it sent the failed `BEGIN` and leaves later ones
to the driver. So does one whose every transaction starts with `WITH`.

Cause: a program that saves such writes with no `commit()` makes the same calls, and would lose them if they were let run in the
failed transaction. In the control the driver begins each transaction.
"""

import os
import signal
import sqlite3

from rig.applications import serve
from rig.c_interface import elsewhere
from rig.connections import attempt, failed
from rig.script import need, verdict

INSERT, WITH = "INSERT INTO log VALUES (1)", "WITH one AS (SELECT 1) INSERT INTO log SELECT * FROM one"
NUMBERS = "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 300)"


def recovers(name: str, first: str, job: str) -> bool:
    elsewhere(name, "CREATE TABLE log(line)", f"CREATE TABLE cold AS {NUMBERS} SELECT randomblob(900) AS v FROM c")
    app = sqlite3.connect(f"file:{name}?vfs=pagefold", uri=True, timeout=20)
    app.execute(first)
    app.execute(INSERT)
    server.send_signal(signal.SIGSTOP)
    need(failed(attempt(app, "SELECT sum(length(v)) FROM cold")), "the read did not fail")
    server.send_signal(signal.SIGCONT)
    for _ in range(10):
        try:
            app.execute(job)
            app.commit()
        except sqlite3.Error:
            continue
        return True
    return False


os.environ["PAGEFOLD_TIMEOUT"] = "2"
server = serve()
need(recovers("control", INSERT, INSERT), "the control failed")
verdict(not recovers("begin", "BEGIN", INSERT) and not recovers("with", INSERT, WITH), "ten later jobs failed in each program")
