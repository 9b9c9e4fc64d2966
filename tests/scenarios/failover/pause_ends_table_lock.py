#!/usr/bin/python3
"""A large transaction whose application pauses for a second loses the tables that it has locked, and is busy at COMMIT. There
is no fault.

Promise D71, and transactions.md: "those who would change one of its tables wait until it ends", and it "can lose only if others
have changed a table before it locked that". A transaction updates all of a table of 20 MB, and so locks it. Its application
then works for 2 s, with its process running. Another writer of that table, whose busy timeout is 30 s, is let in after 0.5 s,
and the large transaction loses.

Cause: the lock of a table is only a lease, of 0.5 s at first (`WHEN_EXCLUSIVE`, sequencer/src/scheduling/tuning.rs:45,
writer.rs:205), and unlike a reservation it is not renewed by the heartbeat. rows.md says that a silent writer loses its locks
on rows, and architecture.md its turns, so this may be meant. But D71 and the section on large transactions give no such
exception.

Shown in 3 of 3 runs. Control: the pause is 0.2 s.
"""

import json
import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, serve
from rig.connections import why
from rig.script import CONTROL, give_up, verdict

url = serve("data").url
elsewhere(
    url,
    "shop",
    "CREATE TABLE items(id INTEGER PRIMARY KEY, price, about)",
    "CREATE TABLE visits(page)",
    "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < 20000) INSERT INTO items SELECT i, 1, "
    "zeroblob(900) FROM q",
)
large, small = (connect(url, "shop", timeout=30, check_same_thread=False) for _ in range(2))
threads = [
    threading.Thread(target=lambda db=db: [db.execute("INSERT INTO visits VALUES (1)") for _ in range(100)])
    for db in (large, small)
]
[thread.start() for thread in threads], [thread.join() for thread in threads]


def locked():
    return json.loads(large.execute("PRAGMA pagefold_stats").fetchone()[0])["locked_trees"]


large.execute("BEGIN IMMEDIATE"), large.execute("UPDATE items SET price = price * 2")
began, waited = time.monotonic(), []
waiter = threading.Thread(
    target=lambda: (small.execute("UPDATE items SET price = 7 WHERE id = 5"), waited.append(time.monotonic() - began))
)
waiter.start(), time.sleep(0.2 if CONTROL else 2)
try:
    large.execute("COMMIT")
    failure = None
except sqlite3.OperationalError:
    failure = why(large)
    large.rollback()
waiter.join()
if not locked():
    give_up("the transaction locked no table")
verdict(
    failure,
    "the large transaction had locked its table. The other writer committed after {:.1f} s, and the large one got: {}".format(
        waited[0], failure or "no error"
    ),
)
