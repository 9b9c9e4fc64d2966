"""One process of a MixedLoad: mixed_load.py EXTENSION NAME DATABASE...

Each transaction adds some notes and the next number of a ledger, and moves money between two accounts. Once it has
committed, a line of JSON says so. The writers stop when standard input closes, and any error but a busy one
ends the process.
"""

import itertools
import json
import os
import random
import sqlite3
import sys
import threading
import time
import traceback

extension, name, *databases = sys.argv[1:]
WRITERS_OF_A_DATABASE = 2
tokens, done, printing = itertools.count(), threading.Event(), threading.Lock()


def attempt(db, database):
    token, began = f"{name}-{next(tokens)}", time.monotonic_ns()
    db.execute("BEGIN IMMEDIATE")
    db.executemany("INSERT INTO notes(token) VALUES (?)", [[token]] * random.randint(0, 3))
    [(accounts, money)] = db.execute("SELECT count(*), sum(balance) FROM accounts")
    assert money == 0, "a transaction saw part of another"
    for amount in [7, -7]:
        db.execute("UPDATE accounts SET balance = balance + ? WHERE id = ?", [amount, random.randint(1, accounts)])
    [(number,)] = db.execute("SELECT ifnull(max(number), 0) + 1 FROM ledger")
    db.execute("INSERT INTO ledger VALUES (?, ?)", [number, token])
    db.execute("COMMIT")
    ended = time.monotonic_ns()
    [(version,)] = db.execute("PRAGMA pagefold_version")
    with printing:
        print(json.dumps([database, token, number, int(version), began, ended]), flush=True)


def write(database):
    db = sqlite3.connect(f"file:{database}?vfs=pagefold", uri=True, isolation_level=None)
    while not done.is_set():
        try:
            attempt(db, database)
        except sqlite3.Error as error:
            if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY:
                error.add_note(db.execute("PRAGMA pagefold_error").fetchone()[0])
                raise
            db.rollback()


def fail(thread):
    traceback.print_exception(thread.exc_value)
    os._exit(1)


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension)
threading.excepthook = fail
for database in databases * WRITERS_OF_A_DATABASE:
    threading.Thread(target=write, args=[database]).start()
sys.stdin.read()
done.set()
