#!/usr/bin/python3
"""A `BEGIN IMMEDIATE` that waits for its turn through many moves gets SQLITE_IOERR_LOCK, well within its busy timeout.

Promise D14. A large transaction has a table, and a writer waits for the lock. No move stops the database for long.

Cause: the moments that the moves cost were added up against PAGEFOLD_TIMEOUT, as if they were one outage.
"""

import os
import threading
import time

from rig.by_url import connect, elsewhere
from rig.failover import move, start_etcd, start_servers
from rig.script import verdict

servers, url = start_servers(start_etcd(), 2)
db = connect(url, "shop", timeout=30)
db.executescript(
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n, pad);"
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 3000) INSERT INTO t SELECT i, 1, zeroblob(1500) FROM s"
)
time.sleep(3), db.execute("BEGIN IMMEDIATE"), db.execute("UPDATE t SET n = n + 1")
outcome, write = [], ("PRAGMA busy_timeout = 200000", "BEGIN IMMEDIATE", "UPDATE t SET n = n * 2 WHERE id = 1", "COMMIT")
# The mark cuts off what `elsewhere` adds to the name.
waiter = threading.Thread(target=lambda: outcome.append(elsewhere(url, "shop?writers=one&vfs=pagefold#", *write)))
os.environ["PAGEFOLD_TIMEOUT"] = "4"
waiter.start(), time.sleep(1)
del os.environ["PAGEFOLD_TIMEOUT"]
moves, until = 0, time.monotonic() + 40
while waiter.is_alive() and time.monotonic() < until:
    moves += 1
    move(url, "shop", servers[moves % 2])
db.execute("COMMIT"), waiter.join()
verdict(outcome != [[]], f"after {moves} moves the waiter got: {outcome[0] or 'its turn'}")
