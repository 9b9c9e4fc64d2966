"""Quayline's transactions go through a gateway, as batches and statement by statement, while it and the owner are killed in turn.

Each write also adds a row to a ledger, whose ids rise in the order of commits, and each read asks for the last. So all can be
replayed in their order on a local SQLite, which must give every answer that the gateway gave. What was confirmed is in the ledger
once, what was refused is not, and a read sees all that was confirmed before it. `KILLS` makes a longer run.
"""

import collections
import http.client
import itertools
import os
import random
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import connections
from rig.gateway import CLOSE, Refused, Stream, execute, gateway, rows, statement
from rig.processes import kill
from rig.programs import free_port, serve
from rig.script import need, verdict, wait_for

CALLERS, RESOURCES, CUSTOMERS, KILLS = 8, 5, 20, int(os.environ.get("KILLS", 6))
# Confirmed writes between two kills.
BETWEEN = 40
SCHEMA = f"""
    CREATE TABLE resources(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price_cents INT NOT NULL);
    CREATE TABLE slots(resource_id INT, day INT, capacity INT NOT NULL, booked INT NOT NULL,
                       PRIMARY KEY(resource_id, day)) WITHOUT ROWID;
    CREATE TABLE customers(id INTEGER PRIMARY KEY, notes TEXT);
    CREATE TABLE bookings(id INTEGER PRIMARY KEY, customer_id INT NOT NULL, resource_id INT NOT NULL, day INT NOT NULL,
                          nights INT NOT NULL, total_cents INT NOT NULL, paid_cents INT NOT NULL);
    CREATE INDEX bookings_by_customer ON bookings(customer_id);
    CREATE INDEX bookings_by_resource ON bookings(resource_id, day);
    CREATE TABLE payments(id INTEGER PRIMARY KEY, booking_id INT NOT NULL, amount_cents INT NOT NULL);
    CREATE INDEX payments_by_booking ON payments(booking_id);
    CREATE TABLE ledger(id INTEGER PRIMARY KEY, request INT);
    {connections.SERIES % RESOURCES} INSERT INTO resources SELECT i, 'Resource ' || i, 5000 + i FROM q;
    {connections.SERIES % 45} INSERT INTO slots SELECT id, i, 1000000, 0 FROM resources, q;
    {connections.SERIES % CUSTOMERS} INSERT INTO customers SELECT i, '' FROM q;
"""
STAY = "resource_id = ? AND day BETWEEN ? AND ?"
FIND = "SELECT id, resource_id, day, nights, total_cents FROM bookings WHERE customer_id = ? AND %s ORDER BY id LIMIT 1"


def draw(run, kind, customer, resource, day, nights):
    """One transaction's statements. `pay` and `cancel` act on what they have read, so they can't be batches."""
    if kind == "search":
        run("SELECT * FROM resources WHERE id = ?", resource)
        run(f"SELECT * FROM slots WHERE {STAY}", resource, day, day + 13)
    elif kind == "history":
        run("SELECT * FROM customers WHERE id = ?", customer)
        run("SELECT * FROM bookings WHERE customer_id = ? ORDER BY id", customer)
    elif kind == "book":
        run(f"SELECT booked FROM slots WHERE {STAY}", resource, day, day + nights - 1)
        run(f"UPDATE slots SET booked = booked + 1 WHERE {STAY}", resource, day, day + nights - 1)
        price = "SELECT NULL, ?1, id, ?3, ?4, ?4 * price_cents, 0 FROM resources WHERE id = ?2"
        run(f"INSERT INTO bookings {price}", customer, resource, day, nights)
    elif kind == "edit":
        run("UPDATE customers SET notes = ? WHERE id = ?", f"{resource} {day} {nights}", customer)
    elif kind == "pay":
        for booking, *_, total in run(FIND % "paid_cents = 0", customer):
            run("INSERT INTO payments VALUES (NULL, ?, ?)", booking, total)
            run("UPDATE bookings SET paid_cents = paid_cents + ? WHERE id = ?", total, booking)
    else:
        for booking, resource, day, nights, _ in run(FIND % "1", customer):
            run(f"UPDATE slots SET booked = booked - 1 WHERE {STAY}", resource, day, day + nights - 1)
            run("DELETE FROM bookings WHERE id = ?", booking)
            run("DELETE FROM payments WHERE booking_id = ?", booking)


class Attempt:
    def __init__(self, number, dice):
        self.kind = dice.choice(["search", "history", "book", "book", "book", "edit", "pay", "cancel"])
        self.writes = self.kind not in ["search", "history"]
        self.is_batch = self.kind not in ["pay", "cancel"] and dice.random() < 0.5
        self.choices = [dice.randint(1, most) for most in [CUSTOMERS, RESOURCES, 30, 7]]
        self.number, self.statements, self.results, self.outcome = number, [], [], "refused"
        self.newest_confirmed = confirmed[0]

    def make(self):
        stream, begin = Stream(gateway_port, "quayline"), "BEGIN IMMEDIATE" if self.writes else "BEGIN"

        def run(*words):
            self.statements.append(words)
            if not self.is_batch:
                self.results.append(stream.result(execute(*words)))
                return rows(self.results[-1])

        try:
            self.is_batch or stream.run(begin)
            draw(run, self.kind, *self.choices)
            run("INSERT INTO ledger VALUES (NULL, ?)", self.number) if self.writes else run("SELECT max(id) FROM ledger")
            self.outcome = "unknown"
            if self.is_batch:
                self.results = stream.batch(*(statement(*it) for it in self.statements), begin=begin)
            else:
                stream.once("COMMIT")
            self.outcome = "confirmed"
        except Refused as refused:
            assert refused.code in ["SQLITE_BUSY", "SQLITE_IOERR", "SQLITE_IOERR_FSYNC", "STREAM_EXPIRED", "UNAVAILABLE"], refused
            self.outcome = "unknown" if refused.code == "SQLITE_IOERR_FSYNC" else "refused"
            stream.baton and refused.status == 200 and stream.send(CLOSE)
        except ConnectionRefusedError:
            self.outcome = "refused"
            raise

    def position(self):
        """The last ledger's id that it has seen or written."""
        return int(self.results[-1]["last_insert_rowid"]) if self.writes else rows(self.results[-1])[0][0] or 0

    def replay(self):
        for (sql, *arguments), result in itertools.zip_longest(self.statements, self.results):
            cursor = model.execute(sql, arguments)
            found = cursor.fetchall()
            if result:
                expected = (found, max(cursor.rowcount, 0))
                assert (rows(result), result["affected_row_count"]) == expected, (self.number, sql, result, expected)
                assert not sql.startswith("INSERT") or int(result["last_insert_rowid"]) == cursor.lastrowid


def call(seed):
    dice = random.Random(seed)
    while not is_over.is_set():
        attempt = Attempt(next(numbers), dice)
        attempts.append(attempt)
        try:
            attempt.make()
        except (OSError, http.client.HTTPException):
            time.sleep(0.02)
        if attempt.writes and attempt.outcome == "confirmed":
            confirmed[0] = max(confirmed[0], attempt.position())


server_port, gateway_port = free_port(), free_port()
starts = [lambda: serve(port=server_port), lambda: gateway(port=gateway_port)]
running = [start() for start in starts]
Stream(gateway_port, "quayline").result({"type": "sequence", "sql": SCHEMA}, CLOSE)
attempts, confirmed, numbers, is_over = [], [0], itertools.count(), threading.Event()
callers = [pool.submit(call, seed) for pool in [ThreadPoolExecutor(CALLERS)] for seed in range(CALLERS)]
for turn in range(KILLS + 1):
    goal = confirmed[0] + BETWEEN
    has_come = wait_for(lambda goal=goal: confirmed[0] >= goal or any(it.done() for it in callers), 100, 0.005)
    need(has_come, "writes have stopped")
    if turn < KILLS:
        kill(running[turn % 2])
        running[turn % 2] = starts[turn % 2]()
is_over.set()
for caller in callers:
    caller.result()

# Not through the gateway.
saved = connections.connect("quayline")
order = [number for (number,) in saved.execute("SELECT request FROM ledger ORDER BY id")]
times, by_number, reads = collections.Counter(order), {it.number: it for it in attempts}, collections.defaultdict(list)
for it in attempts:
    assert times[it.number] in {"confirmed": [int(it.writes)], "refused": [0], "unknown": [0, 1]}[it.outcome], vars(it)
    if it.outcome == "confirmed" and not it.writes:
        assert it.newest_confirmed <= it.position() <= len(order), vars(it)
        reads[it.position()].append(it)
model = sqlite3.connect(":memory:", isolation_level=None)
model.executescript(SCHEMA)
for position, writes in enumerate([[], *([by_number[number]] for number in order)]):
    for it in writes + reads[position]:
        it.replay()
assert list(saved.iterdump()) == list(model.iterdump())
assert saved.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
verdict(False, f"{KILLS} kills, {len(order)} writes, {dict(collections.Counter(it.outcome for it in attempts))}")
