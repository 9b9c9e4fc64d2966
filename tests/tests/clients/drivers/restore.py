"""Restores a backup over a database that others are writing. Python calls again for as long as that is busy."""

import sqlite3
import sys
import threading
from contextlib import closing, suppress

extension, rounds = sys.argv[1:]
with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(extension)

#: The copy takes 10 steps. Anything near this many is a loop that would never end.
MOST_STEPS = 300
WRITE = "UPDATE rooms SET taken = taken + 1 WHERE rowid = 1"


def connect(**options):
    return closing(sqlite3.connect("hotel.db", isolation_level=None, **options))


def restore(db, edition, between_steps=lambda: None):
    """Returns whether the backup was acknowledged."""
    steps = iter(range(MOST_STEPS))

    def progress(*_):
        assert next(steps, None) is not None, "the backup does not end"
        between_steps()

    with closing(sqlite3.connect(":memory:")) as source:
        source.executescript(f"""
            CREATE TABLE rooms(taken, edition, description);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 150)
            INSERT INTO rooms SELECT 0, {edition}, zeroblob(900) FROM n""")
        try:
            source.backup(db, pages=4, progress=progress, sleep=0.001)
            return True
        except sqlite3.Error:
            return False


def write_once():
    with suppress(sqlite3.Error), connect(timeout=0.05) as db:
        db.execute(WRITE)


def keep_writing(stop):
    with connect() as db:
        while not stop.is_set():
            with suppress(sqlite3.Error):
                db.execute(WRITE)


def check(db, edition):
    assert db.execute("SELECT edition, count(*) FROM rooms GROUP BY 1").fetchall() == [(edition, 150)]
    assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


with connect(timeout=60) as db:
    assert restore(db, 0)
    rivals = [write_once]
    saved = int(restore(db, 1, lambda: rivals and rivals.pop()()))
    check(db, saved)

    stop, acknowledged = threading.Event(), 0
    for _ in range(3):
        threading.Thread(target=keep_writing, args=[stop], daemon=True).start()
    for edition in range(2, 2 + int(rounds)):
        if restore(db, edition):
            saved, acknowledged = edition, acknowledged + 1
        check(db, saved)
    stop.set()
    print(f"{acknowledged} of {rounds} backups were acknowledged")
    assert acknowledged
