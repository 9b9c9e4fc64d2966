#!/usr/bin/python3
"""In a planned promotion, with no fault, some writers get `SQLITE_IOERR_READ` and not `SQLITE_READONLY`.

`PRAGMA pagefold_error` then says that the connection is read-only. The manual gives that I/O error only for an outage.

Cause: the fence's refusal reaches a statement while SQLite is reading a page, where any error becomes that one
(callbacks/src/failure.rs, `During::Read`).

Control: the writers begin after the promotion.
"""

import collections
import random
import sqlite3
import threading
import time

from rig.by_url import connect, must, serve, write
from rig.processes import kill_tree
from rig.regions import sync
from rig.script import CONTROL, verdict

errors = collections.Counter()


def work(db):
    while True:
        try:
            db.execute(random.choice(["BEGIN", "BEGIN IMMEDIATE"]))
            db.execute("UPDATE accounts SET n = n + 1 WHERE id = ?", [random.randrange(300)])
            time.sleep(random.choice([0, 0.05]))
            db.execute("INSERT INTO journal(what) VALUES ('paid')")
            db.execute("COMMIT")
        except sqlite3.Error as error:
            db.rollback()
            if "BUSY" not in error.sqlite_errorname:
                errors[error.sqlite_errorname] += 1
                return db.close()


for n in range(8):
    source, follower = serve(f"source{n}"), serve(f"follower{n}")
    tables = "CREATE TABLE accounts(id INTEGER PRIMARY KEY, n)", "CREATE TABLE journal(id INTEGER PRIMARY KEY, what)"
    write(source.url, "bank", *tables, "INSERT INTO accounts(n) VALUES (0)" + ", (0)" * 300)
    sync(source, follower)
    writers = [threading.Thread(target=work, args=[connect(source.url, "bank", check_same_thread=False)]) for _ in range(8)]
    if CONTROL:
        must(follower.url, "promote")
    for writer in writers:
        writer.start()
    time.sleep(1)
    must(follower.url, "promote")
    for writer in writers:
        writer.join()
    kill_tree(source)
    kill_tree(follower)
    if set(errors) != {"SQLITE_READONLY"}:
        break
verdict(set(errors) != {"SQLITE_READONLY"}, f"the writers ended with {dict(errors)}")
