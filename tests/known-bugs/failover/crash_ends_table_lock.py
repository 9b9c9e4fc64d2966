#!/usr/bin/python3
"""A large transaction has locked its table and keeps working. Its owner is killed, a writer that was waiting for the table
commits first, and the large transaction is busy at COMMIT.

Promise: transactions.md, it "can lose only if others have changed a table before it locked that".

Cause: a table's lock is only in its owner's memory. One that leaves in good order hands it on, and one that crashes can't.

Control: the owner is not killed.
"""

import json
import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.connections import overlap, why
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, give_up, verdict

servers, url = start_servers(start_etcd(), 2)
elsewhere(
    url,
    "shop",
    "CREATE TABLE items(id INTEGER PRIMARY KEY, price, about)",
    "CREATE TABLE visits(page)",
    "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < 20000) INSERT INTO items SELECT i, 1, "
    "zeroblob(900) FROM q",
)
time.sleep(3), move(url, "shop", servers[0]), pf(url, "move", "shop", "--auto")
large, small = (connect(url, "shop", timeout=60, check_same_thread=False) for _ in range(2))
threads = [
    threading.Thread(target=lambda db=db: [db.execute("INSERT INTO visits VALUES (1)") for _ in range(100)])
    for db in (large, small)
]
[thread.start() for thread in threads], [thread.join() for thread in threads]
overlap(large, small)

large.execute("BEGIN IMMEDIATE"), large.execute("UPDATE items SET price = price * 2")
waiter = threading.Thread(target=lambda: small.execute("UPDATE items SET price = 7 WHERE id = 5"))
waiter.start(), waiter.join(2)
if not waiter.is_alive():
    give_up("the other writer did not wait")
if not CONTROL:
    servers[0].kill()
waiter.join(20)
try:
    large.execute("COMMIT")
    failure = None
except sqlite3.OperationalError:
    failure = why(large)
    large.rollback()
waiter.join()
if not json.loads(large.execute("PRAGMA pagefold_stats").fetchone()[0])["locked_trees"]:
    give_up("the transaction locked no table")
verdict(failure, f"the transaction that had locked its table got: {failure or 'no error'}")
