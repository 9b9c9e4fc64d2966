#!/usr/bin/python3
"""After an owner's crash, writers get nowhere for as long as the database is moved every second.

Cause: a new owner keeps writers out for 3 s, in which the holder of a lock can reclaim it (server/src/owner/lock_recovery.rs).
One that leaves sooner hands no part of that time on, so each move starts it again.

Control: the same moves, with no crash before them.
"""

import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, verdict

servers, url = start_servers(start_etcd(), 3)
elsewhere(url, "shop", "CREATE TABLE t(a)"), time.sleep(3), move(url, "shop", servers[0]), pf(url, "move", "shop", "--auto")
db = connect(url, "shop", timeout=120, check_same_thread=False)
db.execute("BEGIN EXCLUSIVE"), db.execute("INSERT INTO t VALUES (1)"), db.execute("COMMIT")
if not CONTROL:
    servers[0].kill(), servers[0].wait()
writer, moves = threading.Thread(target=lambda: db.execute("INSERT INTO t VALUES (2)")), 0
writer.start()
while writer.is_alive() and moves < 12:
    moves += 1
    move(url, "shop", servers[1 + moves % 2]), writer.join(0.5)
verdict(writer.is_alive(), f"after {moves} moves, the write is {'still waiting' if writer.is_alive() else 'done'}")
