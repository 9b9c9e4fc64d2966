#!/usr/bin/python3
"""A transaction of 32 MB must commit through relays though the owner's link takes only 20 Mbit/s.

Control: the same link and transaction, with no relays.
"""

import os
import sqlite3
import time

from rig.connections import stats, why
from rig.processes import sh
from rig.relays import await_relays, roles, start_cluster
from rig.script import CONTROL, give_up, in_thread, verdict
from rig.stores import connect

RELAYS = 0 if CONTROL else 2
servers = start_cluster(3, "--relays", RELAYS)
db = connect("shop", timeout=60)
db.execute("CREATE TABLE files(id INTEGER PRIMARY KEY, body)")
owner, relays = await_relays(servers, "shop", RELAYS, lambda: db.execute("SELECT max(id) FROM files").fetchall())
sh(f"tc qdisc add dev {owner.name} root tbf rate 20mbit burst 128k latency 20ms")


def read():
    other = connect("shop", "&token=reader", timeout=60)
    while True:
        other.execute("SELECT max(id) FROM files").fetchall()
        time.sleep(0.02)


in_thread(read)
failures = []
for begin in ["BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"]:
    began, before = time.monotonic(), stats(db)
    try:
        db.execute(begin)
        db.executemany("INSERT INTO files(body) VALUES (?)", [[os.urandom(100_000)] for _ in range(320)])
        db.execute("COMMIT")
        outcome = "committed"
    except sqlite3.Error as error:
        outcome = f"{error.sqlite_errorname}: {why(db)}"
        failures.append(begin)
        db.rollback()
    after = stats(db)
    print(
        "{}: {:.0f} s, {:.0f} MB sent, {} requests answered by relays; {}".format(
            begin,
            time.monotonic() - began,
            (after["bytes_sent"] - before["bytes_sent"]) / 1e6,
            after["relayed"] - before["relayed"],
            outcome,
        ),
        flush=True,
    )
    if RELAYS and after["relayed"] == before["relayed"]:
        give_up("it did not go through a relay")
if roles(servers, "shop")[0] is not owner:
    give_up("the database has moved")
verdict(
    failures,
    "a transaction of 32 MB with no rival and no fault "
    + ("failed after " + " and after ".join(failures) if failures else "committed both times"),
)
