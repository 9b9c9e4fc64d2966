#!/usr/bin/python3
"""A sweep with a driver that drops the errors which a healthy local file never gives: those after a first row, and of a COMMIT.

Beside rivals and through short outages it must get a local file's results, or an error before the first row. Only the rest of a
cursor that was open across a commit, a dropped COMMIT and a long outage may be told by the next call. SEED picks other trials.
"""

import os
import random
import signal
import sqlite3
import threading

from rig.c_interface import ROW, Db, elsewhere
from rig.connections import SERIES, attempt, connect, failed, overlap
from rig.processes import call
from rig.programs import extension, serve
from rig.script import need, succeeded, verdict, wait_for

GUESTS = 2000
LIST = "SELECT id FROM guests WHERE length(name)"


def start(db, sql):
    """Fails as every driver does, if the first step fails."""
    statement = db.prepare(sql)
    if statement.step() != ROW:
        db.check(statement.finalize())
    return statement


def rest(statement):
    rows = [statement.row()]
    while statement.step() == ROW:
        rows.append(statement.row())
    statement.finalize()
    return rows


def open_impatiently(name):
    os.environ["PAGEFOLD_TIMEOUT"] = "1s"
    try:
        db = Db(name)
        db.execute("SELECT n FROM stock")
    except sqlite3.Error:
        return None
    finally:
        del os.environ["PAGEFOLD_TIMEOUT"]
    return db


def next_call_fails(db):
    return failed(attempt(db, rng.choice(["SELECT n FROM stock", "INSERT INTO orders(guest) VALUES ('later')"])))


def visit(name):
    elsewhere(name, f"UPDATE guests SET visits = visits + 1 WHERE id = {rng.randint(100, GUESTS)}")


def outage(seconds):
    server.send_signal(signal.SIGSTOP)
    back = threading.Timer(seconds, server.send_signal, [signal.SIGCONT])
    back.start()
    return back


def list_after_commit(name, db):
    db.execute("BEGIN")
    unclosed = start(db, "SELECT n FROM stock")
    visit(name)
    db.execute("UPDATE stock SET n = n - 1")
    db.execute("COMMIT")
    try:
        return len(rest(start(db, LIST))) == GUESTS
    finally:
        unclosed.finalize()


def rest_after_commit(name, db):
    db.execute("BEGIN")
    cursor = start(db, LIST)
    visit(name)
    db.execute("UPDATE stock SET n = n - 1")
    db.execute("COMMIT")
    return len(rest(cursor)) == GUESTS or next_call_fails(db)


def list_in_outage(_, db):
    if rng.random() < 0.5:
        db.execute("BEGIN")
    cursor = start(db, LIST)
    back = outage(3)
    rows = rest(cursor)
    back.join()
    return len(rows) == GUESTS


def returned_row_in_outage(name, db):
    cursor = start(db, "INSERT INTO orders(guest) VALUES ('ann') RETURNING id")
    back = outage(5)
    rows = rest(cursor)
    back.join()
    return elsewhere(name, "SELECT id FROM orders") == rows


def returned_row_after_freeze(name, db):
    """Its process is frozen until it has lost the lock."""
    cursor = start(db, "INSERT INTO orders(guest) VALUES ('ann') RETURNING id")
    while_frozen(name, "INSERT INTO orders(guest) VALUES ('bob')")
    rest(cursor)
    return ("ann",) in elsewhere(name, "SELECT guest FROM orders") or next_call_fails(db)


def dropped_commit(name, db):
    db.execute("BEGIN")
    db.execute("UPDATE stock SET n = n * 2")
    back = outage(5) if rng.random() < 0.5 else None
    if not back:
        elsewhere(name, "UPDATE stock SET n = 7")
    has_failed = failed(attempt(db, "COMMIT"))
    if back:
        back.join()
    return not has_failed or (rng.random() < 0.5 and failed(attempt(db, "BEGIN"))) or next_call_fails(db)


def while_frozen(name, sql):
    load = [":memory:", f".load {extension()}", f".open file:{name}?vfs=pagefold", ".timeout 60000", sql]
    succeeded(call(["sh", "-c", 'kill -STOP $PPID; sqlite3 "$@"; kill -CONT $PPID', "-", *load]))


def set_up(name):
    elsewhere(
        name,
        "CREATE TABLE stock AS SELECT 1000 AS n",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, guest)",
        "CREATE TABLE guests(id INTEGER PRIMARY KEY, visits, name)",
        SERIES % GUESTS + "INSERT INTO guests SELECT i, 0, hex(randomblob(400)) FROM q",
    )
    if rng.random() < 0.5:
        overlap(connect(name), connect(name))
    db = wait_for(lambda: open_impatiently(name), 60)
    need(db, "the database could not be opened")
    return db


os.environ["PAGEFOLD_CACHE"] = "1MB"
server, rng = serve("--turn-lease", "0"), random.Random(int(os.environ.get("SEED", "1")))
cases = [list_after_commit, rest_after_commit, dropped_commit] * 3
cases += [list_in_outage, list_in_outage, returned_row_in_outage, returned_row_after_freeze]
rng.shuffle(cases)
deceived = []
for number, case in enumerate(cases):
    db = set_up(f"shop{number}")
    try:
        is_told = case(f"shop{number}", db)
    except sqlite3.Error as error:
        print(case.__name__, "was refused:", error)
        is_told = True
    db.close()
    deceived += [case.__name__] * (not is_told)
verdict(deceived, f"{len(deceived)} of {len(cases)} trials were deceived: {deceived}")
