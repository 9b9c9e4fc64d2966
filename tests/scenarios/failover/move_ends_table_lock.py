#!/usr/bin/python3
"""A large transaction has locked its table and keeps working, while another process waits to write that table. After `pagefold
move` the waiter commits first, and the large transaction is busy at COMMIT. It is a race, so there are 5 rounds. With
TRIGGER=token, a plain renewal of PAGEFOLD_TOKEN_FILE does the same, though security.md says that transactions and locks go on
(D113).

Breaks D14 (a move fails no transaction) and D71 (it loses only if others changed a table before it locked that). Cause: a
handover (server/src/ownership/handover.rs `release`) waits only for reservations. A table's lock (sequencer/src/protection.rs)
belongs to one link to one owner, and is not reclaimed as reservations are (owner/lock_recovery.rs). Control: no move.
"""

import os
import random
import sqlite3
import threading
from time import monotonic as mono
from time import sleep

from rig.connections import connect, one, start_python
from rig.machines import Cluster, pf, token
from rig.processes import send
from rig.script import CONTROL, give_up, verdict

TRIGGER = os.environ.get("TRIGGER", "move")
C = Cluster(groups=dict(a=[0], b=[0], c=[0]))
admin = dict(PAGEFOLD_TOKEN=os.environ["PAGEFOLD_TOKEN"])
pf("create", "shop")
owner = C.owner("shop")


def renew():
    open("new", "w").write(token("*", "write", "1h", str(mono())))
    os.rename("new", "token")


renew()
del os.environ["PAGEFOLD_TOKEN"]
os.environ["PAGEFOLD_TOKEN_FILE"] = "token"
c, reader = connect("shop", timeout=30), connect("shop")
c.executescript(
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n, pad); WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM s WHERE "
    "i<5000) INSERT INTO t SELECT i, 0, zeroblob(1500) FROM s"
)
lost = []
for _round in range(5):
    c.execute("BEGIN IMMEDIATE")
    c.execute("UPDATE t SET n=n+1")
    waiter = start_python('connect("shop", timeout=60).execute("UPDATE t SET n=n*2 WHERE id=1")', env=dict(os.environ, **admin))

    def trigger():
        global owner
        if TRIGGER == "token":
            renew()
            sleep(1.2)
            connect("shop").execute("SELECT 1 FROM t LIMIT 1").fetchall()
        elif TRIGGER == "term":
            send(next(m for m in C.machines if m.address in pf("info", "shop", **admin).stdout).pid(), 15)
        else:
            owner = next(m for m in C.machines if m is not owner)
            pf("move", "shop", owner.address, **admin)

    timer = threading.Timer(1.5, (lambda: 0) if CONTROL else trigger)
    timer.start()
    until = mono() + 7
    try:
        while mono() < until:
            c.execute("UPDATE t SET n=n+1 WHERE id=?", [random.randrange(5000)])
            sleep(0.002)
        c.execute("COMMIT")
    except sqlite3.OperationalError as e:
        lost.append("{}: {}".format(e.sqlite_errorname, one(c, "PRAGMA pagefold_error")))
        c.execute("ROLLBACK")
    timer.join()
    waiter.wait() and give_up("the waiter failed")
verdict(lost, (f"{len(lost):.0f} of 5 large transactions lost the table that they had locked ({TRIGGER}): {set(lost)}"))
