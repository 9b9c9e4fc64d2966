#!/usr/bin/python3
"""With nobody else writing, 250 inserts are busy at every attempt, if they are retried on a new connection or after 2 s.

The table has two indexes of random keys. Two other processes have written another table earlier, and are still connected.

Cause: the owner refuses a commit of rows whose changes to pages pass 2 MiB, even on an unchanged version
(validator/src/lib.rs). The client learns nothing from that `TooHardToFit` (client/src/advice/rows.rs), so the retry goes as
rows again. Its count of losses is the connection's, and is forgotten after 2 s.

Control: 100 rows.
"""

import os
import time

from rig.connections import attempt, connect, why
from rig.forks import fork
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

ROWS = 100 if CONTROL else 250
serve()
fork(
    lambda: bool(
        connect("shop").executescript("""CREATE TABLE users(id INTEGER PRIMARY KEY, uuid, token);
    CREATE TABLE visits(n); INSERT INTO visits VALUES (0);
    WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 300000)
    INSERT INTO users SELECT i, hex(randomblob(18)), hex(randomblob(18)) FROM c;
    CREATE UNIQUE INDEX by_uuid ON users(uuid); CREATE INDEX by_token ON users(token)""")
    )
)()


def site():
    """It writes once, to another table, and then only stays connected."""
    db, until = connect("shop"), time.time() + 100
    db.execute("UPDATE visits SET n = n + 1")
    open(TMP + f"/{os.getpid()}.idle", "w")
    while not os.path.exists(TMP + "/stop") and time.time() < until:
        time.sleep(0.1)
    return True


def job(reconnects, pause, most):
    db, users, errors = connect("shop"), [[os.urandom(18).hex().upper() for _ in "ab"] for _ in range(ROWS)], []
    for _ in range(most):
        db.execute("BEGIN IMMEDIATE")
        db.executemany("INSERT INTO users(uuid, token) VALUES (?, ?)", users)
        if not attempt(db, "COMMIT"):
            break
        errors.append(why(db))
        db.execute("ROLLBACK")
        time.sleep(pause)
        if reconnects:
            db.close()
            db = connect("shop")
    return errors


sites = [fork(site) for _ in range(2)]
while sum(name.endswith(".idle") for name in os.listdir(TMP)) < 2:
    time.sleep(0.05)
anew, slow, quick = fork(job, True, 0, 20)(), fork(job, False, 2.1, 8)(), fork(job, False, 0, 20)()
open(TMP + "/stop", "w")
for result in sites:
    result()
print(*set(anew + slow + quick), sep="\n")
verdict(
    len(anew) == 20 or len(slow) == 8,
    f"with nobody else writing, a transaction of {ROWS} inserts was busy in {len(anew)} of 20 attempts on new connections, in "
    f"{len(slow)} of 8 that were 2 s apart, and {len(quick)} times when retried at once",
)
