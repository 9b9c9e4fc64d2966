#!/usr/bin/python3
"""Each of a process's batches of 20,000 rows locks its table, so it is saved though it pauses for 0.3 s before `COMMIT`.

Control: each batch is run by a new process.
"""

import os
import random
import time

from rig.connections import attempt, connect
from rig.forks import fork
from rig.programs import serve
from rig.script import CONTROL, TMP, need, verdict

serve()
fork(
    lambda: bool(
        connect("shop").executescript("""CREATE TABLE stock(id INTEGER PRIMARY KEY, n, note);
    WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 30000)
    INSERT INTO stock SELECT i, 0, zeroblob(60) FROM c""")
    )
)()


def sell():
    db, script = connect("shop", timeout=30), os.getppid()
    while not os.path.exists(TMP + "/stop") and os.getppid() == script:
        # It begins only while a batch that has written is thinking, so it never gets there before the batch's lock.
        if os.path.exists(TMP + "/thinking"):
            attempt(db, "UPDATE stock SET n = n - 1 WHERE id = ?", [random.randrange(1, 20000)])
        else:
            attempt(db, "UPDATE stock SET n = n - 1 WHERE id = 30000")
        time.sleep(0.02)
    return True


def restock(batches):
    """Goes on until a batch is not saved."""
    db, answers = connect("shop", timeout=30), []
    while len(answers) < batches and set(answers) <= {"saved"}:
        time.sleep(0.3)
        db.execute("BEGIN IMMEDIATE")
        db.execute("UPDATE stock SET n = n + 1 WHERE id <= 20000")
        open(TMP + "/thinking", "w")
        time.sleep(0.3)
        os.unlink(TMP + "/thinking")
        answers.append(attempt(db, "COMMIT") or "saved")
    db.close()
    return answers


sellers = [fork(sell) for _ in range(2)]
time.sleep(1)
answers = [answer for batches in ([1] * 8 if CONTROL else [40]) for answer in fork(restock, batches)()]
open(TMP + "/stop", "w")
for result in sellers:
    result()
need(all(it == "saved" or "database is locked" in it for it in answers), answers)
verdict(set(answers) != {"saved"}, f"batches of 20,000 rows that paused for 0.3 s before COMMIT gave {answers}")
