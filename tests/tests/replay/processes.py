"""A random load of several processes, replayed one transaction at a time on plain SQLite.

    processes.py EXTENSION PORT NAME LOAD SEED

It mixes what each other round has alone: cursors that stay open across commits, lost answers, online indexes, large writes and
changes of the schema. It prints what happened as JSON, and fails at a wrong answer, an error other than busy, or a damaged file.
"""

import json
import multiprocessing
import random
import socket
import sqlite3
import sys
import threading
import time
from collections import Counter
from contextlib import suppress

EXTENSION, PORT, NAME, LOAD, SEED = sys.argv[1:]

SERIES = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < {})"
SCHEMA = f"""
    CREATE TABLE docs(id INTEGER PRIMARY KEY AUTOINCREMENT, n DEFAULT 0, body);
    CREATE TABLE notes(id INTEGER PRIMARY KEY AUTOINCREMENT, n DEFAULT 0, body);
    CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, n DEFAULT 0, body);
    CREATE TABLE todo(id);
    {SERIES.format(20)} INSERT INTO docs(body) SELECT 'draft' FROM q;
    INSERT INTO notes SELECT * FROM docs;
    INSERT INTO todo SELECT id FROM docs;
    {SERIES.format(3000)} INSERT INTO events(body) SELECT printf('%0400d', i) FROM q"""
SEQUENCES = "SELECT name, seq FROM sqlite_sequence ORDER BY name"
WORKERS, TRANSACTIONS = 3, 150


def connect(port, options=""):
    uri = f"file:{NAME}?vfs=pagefold&url=pagefold://127.0.0.1:{port}{options}"
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=60)


def relay(listener):
    """Passes requests on, slows uploads, and now and then breaks a connection between a request and its answer."""

    def forward(source, sink, is_upward, doomed):
        with suppress(OSError):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and (is_upward or not doomed.is_set()):
                if is_upward and 3000 < len(data) < 20000 and random.random() < 0.1:
                    doomed.set()
                sink.sendall(data)
                time.sleep(is_upward * len(data) / 1e7)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    while True:
        client, server, doomed = listener.accept()[0], socket.create_connection(("127.0.0.1", int(PORT))), threading.Event()
        for source, sink in (client, server), (server, client):
            threading.Thread(target=forward, args=(source, sink, source is client, doomed), daemon=True).start()


class Worker:
    def __init__(self, number, port):
        self.number, self.rng = number, random.Random(f"{SEED} {number}")
        self.db = connect(port, "&writers=one" if (LOAD, number) == ("growing", 1) else "")
        self.cursor, self.step, self.questions = None, 0, []

    def query(self):
        table = self.rng.choice(["docs", "notes", "events"])
        # A text that the process has not seen makes it begin in another way.
        name = f"n{self.step * self.rng.randrange(2)}"
        rows = f"SELECT n AS {name}, body FROM {table} WHERE id = {self.rng.randint(1, 20)}"
        return self.rng.choices([rows, SEQUENCES], [8, 1])[0]

    def write(self):
        table, key = self.rng.choice(["docs", "docs", "notes", "events"]), self.rng.randint(1, 20)
        writes = [f"UPDATE {table} SET n = n + 1 WHERE id = {key}", f"UPDATE {table} SET n = {self.step} WHERE id = {key}"]
        if LOAD == "growing":
            body = f"printf('%.{self.rng.choice([10, 5000, 9000])}c', char({self.rng.randint(65, 90)}))"
            writes += [f"UPDATE {table} SET body = {body} WHERE id = {key}", *[f"INSERT INTO {table}(body) VALUES ({body})"] * 3]
        return self.rng.choice(writes)

    def bulk(self):
        name = f"made_{self.number}_{self.step}"
        choices = [[f"CREATE TABLE {name}(n)"], ["UPDATE events SET body = upper(body), n = 1 - n % 2"]]
        if LOAD == "growing":
            index = f"CREATE INDEX {name} ON events(substr(body, 1, 400), n)"
            fill = f"{SERIES.format(400)} INSERT INTO notes(body) SELECT zeroblob(3000) FROM q"
            choices = [[fill], ["PRAGMA pagefold_online_indexes", index]]
        return self.rng.choice(choices)

    def statements(self):
        """`None` stands for opening or closing the cursor. A `steady` load frees no page, so that an exact view can move."""
        if self.questions:
            return [self.questions.pop()]
        some = self.rng.random
        is_bulk = self.number == 0 and some() < (0.3 if LOAD == "steady" else 0.08)
        if not is_bulk and some() < 0.6:
            return [None] * (some() < 0.3) + [self.write() if some() < 0.6 else self.query()]
        work = [] if is_bulk and LOAD == "growing" else [self.query(), self.write()]
        if work and some() < 0.1:
            work += ["SAVEPOINT s", self.write(), "ROLLBACK TO s"]
        if is_bulk:
            work += self.bulk()
            self.questions = self.rng.sample([SEQUENCES, "SELECT n FROM events WHERE id <= 20"], 2 * (LOAD == "growing"))
        work += [None] * (some() < (0.8 if is_bulk and LOAD == "growing" and not self.cursor else 0.2))
        return [self.rng.choice(["BEGIN", "BEGIN", "BEGIN IMMEDIATE"]), *work, "COMMIT"]

    def toggle_cursor(self):
        self.cursor = self.cursor.close() if self.cursor else self.db.execute("SELECT id FROM todo")

    def ask(self, name):
        # SQLite answers as it prepares the pragma, and Python would keep that.
        return self.db.execute(f"PRAGMA pagefold_{name} -- {random.random()}").fetchall()[0][0]

    def attempt(self):
        """The answers of one transaction, or `None` if it was busy."""
        answers = []
        try:
            for sql in self.statements():
                if sql is None:
                    self.toggle_cursor()
                else:
                    answers.append((sql, self.db.execute(sql).fetchall()))
                time.sleep(self.rng.random() * (0.002 if self.number == 0 else 0.01))
        except sqlite3.Error as error:
            assert error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_BUSY, (error, self.ask("error"), list(dict(answers)), sql)
            if self.cursor:
                self.toggle_cursor()
            self.db.rollback()
            return None
        return answers


def work(number, port):
    """Returns each transaction that has ended well, with its version and whether it only read that, and some counts."""
    worker, record, counts = Worker(number, port), [], Counter()
    for step in range(TRANSACTIONS):
        worker.step = step
        answers, stats = worker.attempt(), json.loads(worker.ask("stats"))
        made = stats["commits"] - counts["commits"]
        assert made <= (answers is not None), "a transaction that was busy has been saved"
        if answers is not None:
            record.append((int(worker.ask("version")), not made, answers))
        counts.update(commits=made, commits_beside_a_cursor=made * bool(worker.cursor))
    counts.update(online_indexes=stats["online_indexes"], snapshot_moves=stats["snapshot_moves"])
    worker.db.close()
    return record, counts


def replay(record, db):
    local = sqlite3.connect(":memory:", isolation_level=None)
    local.executescript(SCHEMA)
    for version, _, answers in sorted(record, key=lambda it: it[:2]):
        for sql, rows in answers:
            expected = local.execute(sql).fetchall()
            assert rows == expected, f"at version {version}, {sql} gave {rows!s:.200} and not {expected!s:.200}"
    assert db.execute("PRAGMA integrity_check(3)").fetchall() == [("ok",)]
    tables = [f"SELECT * FROM {table} ORDER BY id" for table in ("docs", "notes", "events")]
    for sql in *tables, SEQUENCES, "SELECT sql FROM sqlite_schema ORDER BY name":
        assert db.execute(sql).fetchall() == local.execute(sql).fetchall(), sql


def main():
    db, listener = connect(PORT), socket.create_server(("127.0.0.1", 0))
    db.executescript(f"BEGIN EXCLUSIVE; {SCHEMA}; COMMIT")
    threading.Thread(target=relay, args=[listener], daemon=True).start()
    with multiprocessing.get_context("spawn").Pool(WORKERS) as pool:
        results = pool.starmap(work, [(number, listener.getsockname()[1]) for number in range(WORKERS)], chunksize=1)
    replay([transaction for record, _ in results for transaction in record], db)
    print(json.dumps(sum((counts for _, counts in results), Counter())))


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION)
if __name__ == "__main__":
    main()
