#!/usr/bin/python3
"""Under `ids loose`, `pagefold move` fails every open transaction that has inserted a row, with no conflict.

Promise D14: `pagefold move`, a move by the planner and SIGTERM of a server fail no transaction. Two connections insert into a
table side by side, as any two writers do. One then begins a transaction, inserts a row, and commits after the database has been
moved. Nobody else has written since it began, and yet its COMMIT is busy. known-issues.md admits this only for a new owner that
can't read what has changed.

Cause: a loose allocation of ids is good only under the epoch that gave it (`first_lapsed`, server/src/owner/prepare.rs:122),
even if nothing has been committed since. A planned move waits for the lock and for predicate locks, but gives other writers
only 20 ms (`LAST_CALL_GAP`, owner/mod.rs:77), and hands no allocation on.

Shown in 3 of 3 runs. Control: the database keeps `ids exact`, and is moved in the same way.
"""

import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.connections import why
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, give_up, verdict

servers, url = start_servers(start_etcd(), 2)
elsewhere(url, "shop", "CREATE TABLE orders(id INTEGER PRIMARY KEY, who)"), time.sleep(3), move(url, "shop", servers[0])
if not CONTROL and pf(url, "set", "shop", "ids", "loose").returncode != 0:
    give_up("could not set ids")


def order(db, meanwhile=lambda: time.sleep(0.002)):
    try:
        db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO orders(who) VALUES ('ann')"), meanwhile(), db.execute("COMMIT")
    except sqlite3.OperationalError:
        reason = why(db)
        db.rollback()
        return reason


first, second = (connect(url, "shop", timeout=10, check_same_thread=False) for _ in range(2))
failures = []
for target in servers[1], servers[0], servers[1]:
    threads = [threading.Thread(target=lambda db=db: [order(db) for _ in range(50)]) for db in (first, second)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    failures += filter(None, [order(first, lambda to=target: move(url, "shop", to))])
verdict(
    failures,
    (
        f"{len(failures):.0f} of 3 transactions that were open across a move failed, with no other commit since they "
        f"began: {failures[:1]}"
    ),
)
