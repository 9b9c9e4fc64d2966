#!/usr/bin/python3
"""Under `ids loose`, the crash of an owner fails an open transaction that has inserted a row, though nobody else has written.

Cause: a loose allocation of ids is only in its owner's memory, so the next owner can't know that it gave those ids to nobody
else (server/src/owner/prepare.rs). Only an owner that leaves in good order hands them on.

Control: the database keeps `ids exact`.
"""

import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.connections import why
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, give_up, verdict

servers, url = start_servers(start_etcd(), 4)
elsewhere(url, "shop", "CREATE TABLE orders(id INTEGER PRIMARY KEY, who)"), time.sleep(3)
if not CONTROL and pf(url, "set", "shop", "ids", "loose").returncode != 0:
    give_up("could not set ids")


def order(db, meanwhile=lambda: time.sleep(0.002)):
    try:
        db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO orders(who) VALUES ('ann')"), meanwhile(), db.execute("COMMIT")
    except sqlite3.OperationalError:
        reason = why(db)
        db.rollback()
        return reason


first, second = (connect(url, "shop", timeout=30, check_same_thread=False) for _ in range(2))
failures = []
for owner in servers[:3]:
    move(url, "shop", owner), pf(url, "move", "shop", "--auto")
    threads = [threading.Thread(target=lambda db=db: [order(db) for _ in range(50)]) for db in (first, second)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    failures += filter(None, [order(first, lambda owner=owner: (owner.kill(), owner.wait()))])
verdict(failures, f"{len(failures)} of 3 transactions that were open across a crash failed: {failures[:1]}")
