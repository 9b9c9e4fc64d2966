#!/usr/bin/python3
"""With relays, the owner of a database that is larger than its caches must read a commit's pages many at a time.

Otherwise `COMMIT` of 200 rows takes seconds, and the table's other inserters are busy with no conflict.

Control: the same, with no relays.
"""

import random
import sqlite3
import time

from rig.relays import await_relays, import_large, start_cluster
from rig.script import CONTROL, give_up, in_thread, verdict
from rig.stores import connect

RELAYS, SIZE, ROWS = 0 if CONTROL else 2, 1500000, 200
servers = start_cluster(3, "--relays", RELAYS, "--cache", "32MB", "--disk-cache", "30MB", s3=0.04)
import_large("shop", SIZE)
db = connect("shop", timeout=60)
await_relays(servers, "shop", RELAYS, lambda: db.execute("INSERT INTO o(x) VALUES (1)"))
refused = []


def write(number):
    other = connect("shop", f"&token=writer{number}", timeout=5)
    while True:
        try:
            other.execute("INSERT INTO t(customer, note) VALUES (?, 1)", [number])
        except sqlite3.OperationalError as error:
            refused.append(error)
        time.sleep(0.02)


def time_of_commit(sql, values):
    for _ in range(10):
        try:
            db.execute("BEGIN IMMEDIATE")
            db.execute(sql, values())
            began = time.monotonic()
            db.execute("COMMIT")
            return time.monotonic() - began
        except sqlite3.OperationalError:  # the first attempts have too few ids
            db.in_transaction and db.execute("ROLLBACK")
    give_up("it was busy ten times")


for number in range(3):
    in_thread(write, number)
time.sleep(3)
insert = time_of_commit(
    "INSERT INTO t(customer, note) VALUES " + ",".join(["(?, 2)"] * ROWS), lambda: [random.getrandbits(63) for _ in range(ROWS)]
)
update = time_of_commit(
    "UPDATE t SET note = hex(randomblob(50)) WHERE id IN ({})".format(",".join("?" * ROWS)),
    lambda: random.sample(range(1, SIZE), ROWS),
)
verdict(
    max(insert, update) > 3,
    f"with {RELAYS} relays, COMMIT took {insert:.2f} s for {ROWS} inserts and {update:.2f} s for as many updates, and "
    f"{len(refused)} other inserts were busy",
)
