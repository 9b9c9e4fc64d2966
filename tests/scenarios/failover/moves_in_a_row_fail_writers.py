#!/usr/bin/python3
"""While a database is moved back and forth, writers with no conflict get errors.

Promise D14. In one database they insert with loose `AUTOINCREMENT` ids, and delete some rows again. In the other they wait for
the lock in `BEGIN IMMEDIATE`. None may fail, no id may be given twice, and the tables must hold what was confirmed.

Cause: loose ids were good only under the owner that had issued them.
"""

import random
import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.connections import why
from rig.failover import move, start_etcd, start_servers
from rig.script import give_up, verdict

servers, url = start_servers(start_etcd(), 3)
MODES = {"loose": "", "locked": "&writers=one"}
for name in MODES:
    elsewhere(url, name, "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, x)", "INSERT INTO t(x) VALUES (0)")
    elsewhere(url, name, "DELETE FROM t")
if pf(url, "set", "loose", "ids", "loose").returncode:
    give_up("could not set ids")
given, deleted, errors, is_moving, is_over = {name: [] for name in MODES}, {name: set() for name in MODES}, [], False, False


def write(name):
    db = connect(url, name, MODES[name], timeout=60)
    while not is_over:
        try:
            db.execute("BEGIN IMMEDIATE")
            row = db.execute("INSERT INTO t(x) VALUES (1)").lastrowid
            time.sleep(random.uniform(0, 0.4 if name == "loose" else 0.02))
            db.execute("COMMIT"), given[name].append(row)
            if row % 2:
                db.execute("DELETE FROM t WHERE id = ?", [row]), deleted[name].add(row)
        except sqlite3.Error as error:
            # The first few do not know yet that there are other writers.
            if is_moving:
                errors.append(f"{name}: {error.sqlite_errorname}: {why(db)}")
            db.rollback()


def keep_moving(name):
    turn, until = 0, time.monotonic() + 15
    while time.monotonic() < until:
        turn += 1
        move(url, name, servers[turn % 3])
    print(f"{name} was moved {turn} times")


writers = [threading.Thread(target=write, args=[name]) for name in MODES for _ in range(6)]
movers = [threading.Thread(target=keep_moving, args=[name]) for name in MODES]
[thread.start() for thread in writers], time.sleep(8)
is_moving = True
[thread.start() for thread in movers], [thread.join() for thread in movers]
is_over, is_moving = True, False
[thread.join() for thread in writers]
for name, ids in given.items():
    if len(set(ids)) != len(ids) or {row for (row,) in elsewhere(url, name, "SELECT id FROM t")} != set(ids) - deleted[name]:
        verdict(True, f"{name} does not hold what was confirmed")
verdict(errors, f"{len(errors)} errors in {[len(ids) for ids in given.values()]} transactions: {set(errors)}")
