#!/usr/bin/python3
"""In new processes, transactions that only read take no locks on busy rows, so they don't slow the writers beside them.

32 processes move crates between bins. Now and then one only looks at an aisle, under a plain `BEGIN` and with the writers'
query. Only a lock moves a look's snapshot forward, so this counts the looks that have moved.
Half of the processes have also written without `BEGIN`. Such a one can't know what its first look is, so that is not counted.

Control: the readers say that they only read.
"""

import json
import multiprocessing
import random

from rig.connections import SERIES, connect, one
from rig.forks import fork
from rig.programs import serve
from rig.script import CONTROL, verdict

PROCESSES, LOOKS, BINS, AISLE = 32, 12, 20, 20
STOCK = "SELECT crates FROM bin WHERE number = ?"


def stock_up():
    connect("depot").executescript(f"""CREATE TABLE bin(number INTEGER PRIMARY KEY, crates); CREATE TABLE forklift(plate);
        {SERIES % BINS} INSERT INTO bin SELECT i - 1, 1000 FROM q""")


def persist(db, write):
    while True:
        try:
            return write(db)
        except db.OperationalError as error:
            assert "locked" in str(error), error
            db.rollback()


def move_a_crate(db):
    db.execute("BEGIN IMMEDIATE")
    for number, change in zip(random.sample(range(BINS), 2), (-1, 1), strict=True):
        db.execute("UPDATE bin SET crates = ? WHERE number = ?", [one(db, STOCK, number) + change, number])
    db.execute("COMMIT")


def moves(db):
    return json.loads(one(db, "PRAGMA pagefold_stats"))["snapshot_moves"]


def has_locked_in_a_look(db):
    for _ in range(3):
        persist(db, move_a_crate)
    before, first = moves(db), random.randrange(0, BINS, AISLE)
    db.execute("BEGIN TRANSACTION readonly" if CONTROL else "BEGIN")
    for number in range(first, first + AISLE):
        one(db, STOCK, number)
    db.execute("COMMIT")
    return moves(db) > before


def forklift(has_lone_write):
    db = connect("depot", timeout=60)
    if has_lone_write:
        persist(db, lambda db: db.execute("INSERT INTO forklift VALUES (1)"))
    gate.wait(120)
    return sum([has_locked_in_a_look(db) for _ in range(has_lone_write + LOOKS)][-LOOKS:])


serve()
fork(stock_up)()
gate = multiprocessing.Barrier(PROCESSES)
locked = sum(result() for result in [fork(forklift, number % 2) for number in range(PROCESSES)])
verdict(locked > 0, f"{locked} of {PROCESSES * LOOKS} looks have locked rows")
