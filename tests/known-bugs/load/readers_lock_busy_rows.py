#!/usr/bin/python3
"""In new processes, transactions that only read take locks on busy rows, so the writers beside them make far fewer commits.

128 processes move crates between bins. One request in seven only looks at an aisle, under a plain `BEGIN` and with the writers'
query. This compares the best of four rates with that beside readers which say that they only read. It wants 12 idle cores.

Cause: once the owner lists a tree as crowded, a plain `BEGIN` of unknown kind keeps its hints for locks
(client/src/connection/begin.rs). In a process that has written in autocommit mode, its kind stays unknown for 32 runs
(`is_young_reader` in client/src/write_predictor.rs).

Control: the readers always say that they only read.
"""

import multiprocessing
import random
import shutil
import sqlite3
import statistics
import tempfile
import time

from rig.connections import connect
from rig.forks import fork
from rig.processes import stop
from rig.programs import start, use
from rig.script import CONTROL, TMP, cleanups, verdict

PROCESSES, SECONDS, ROUNDS, LEAST = 128, 4, 4, 0.8
BINS, AISLE, LOOKS = 1000, 50, 0.15
STOCK = "SELECT crates FROM bin WHERE number = ?"


def stock_up():
    db = connect("depot")
    db.execute("CREATE TABLE bin(number INTEGER PRIMARY KEY, crates INTEGER NOT NULL)")
    db.execute("CREATE TABLE forklift(plate INTEGER PRIMARY KEY)")
    db.execute("WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT ?) INSERT INTO bin SELECT i, 1000 FROM n", [BINS])


def move_a_crate(db):
    db.execute("BEGIN IMMEDIATE")
    for number, change in zip(random.sample(range(BINS), 2), (-1, 1), strict=True):
        [(crates,)] = db.execute(STOCK, [number]).fetchall()
        db.execute("UPDATE bin SET crates = ? WHERE number = ?", [crates + change, number])
    db.execute("COMMIT")


def look_down_an_aisle(db, begin):
    first = random.randrange(BINS // AISLE) * AISLE
    db.execute(begin)
    for number in range(first, first + AISLE):
        db.execute(STOCK, [number]).fetchall()
    db.execute("COMMIT")


def forklift(begin, plate, gate, results):
    db, moves, looks = connect("depot"), 0, []
    while True:
        try:
            db.execute("INSERT INTO forklift VALUES (?)", [plate])
            break
        except sqlite3.OperationalError:
            time.sleep(random.uniform(0, 0.05))
    gate.wait(60)
    end = time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        is_look = random.random() < LOOKS
        while time.monotonic() < end:
            try:
                look_down_an_aisle(db, begin) if is_look else move_a_crate(db)
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY:
                    raise
                db.rollback()
                time.sleep(random.uniform(0, 0.005))
                continue
            if not is_look:
                moves += time.monotonic() < end
            else:
                looks.append(time.monotonic() - began)
            break
    results.put((moves, looks))


def measure(begin):
    """Commits a second, on a new cluster. This process never loads the extension, so it may fork."""
    data = tempfile.mkdtemp(dir=TMP)
    cluster = use(start("cluster", "up", "--port", 12000, "--data", data + "/cluster", "--packs", data + "/packs"))
    fork(stock_up)()
    gate, results = multiprocessing.Barrier(PROCESSES), multiprocessing.Queue()
    workers = [multiprocessing.Process(target=forklift, args=[begin, plate, gate, results]) for plate in range(PROCESSES)]
    cleanups.extend(it.kill for it in workers)
    for worker in workers:
        worker.start()
    moves, looks = zip(*(results.get(timeout=60) for _ in workers), strict=True)
    for worker in workers:
        worker.kill()
        worker.join()
    stop(cluster)
    shutil.rmtree(data)
    rate, look = sum(moves) / SECONDS, statistics.median(sum(looks, []) or [0])
    print(f"{begin}: {rate:.0f} commits a second, and a look takes {1000 * look:.1f} ms", flush=True)
    return rate


DECLARED = "BEGIN TRANSACTION readonly"
rates = [(measure(DECLARED), measure(DECLARED if CONTROL else "BEGIN")) for _ in range(ROUNDS)]
best, plain = map(max, zip(*rates, strict=True))
verdict(
    plain < LEAST * best,
    f"the writers make {plain:.0f} commits a second beside plain readers, and {best:.0f} beside declared ones",
)
