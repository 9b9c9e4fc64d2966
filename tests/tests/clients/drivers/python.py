"""Python ignores what resetting a statement or closing a blob returns. ../drivers.rs says what this must print."""

import sqlite3
import sys
from contextlib import closing, suppress

extension, writer, rounds = sys.argv[1:]
with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(extension)

INSERT = "INSERT INTO bookings(guest) VALUES (race(?, (SELECT taken FROM rooms)))"
rival, rivals_guests = sqlite3.connect("hotel.db", timeout=0.1), []


def race(guest=None, _taken=None):
    if rivals_guests:
        name = rivals_guests.pop()
        with suppress(sqlite3.Error):
            with rival:
                rival.execute("UPDATE rooms SET taken = taken + 1")
                rival.execute("INSERT INTO bookings(guest) VALUES (?)", [name])
            print("-", name)
    return guest


def execute(db, guest, _round):
    return db.execute(INSERT, [guest]).lastrowid


def fetches_one(db, guest, _round):
    # Python steps once ahead, so only with a second row does it leave the statement unfinished.
    rows = db.execute(INSERT + ", (zeroblob(1)) RETURNING id", [guest])
    return rows.fetchone()[0]


def writes_a_blob(db, guest, _round):
    row = db.execute("INSERT INTO bookings(guest) VALUES (zeroblob(?))", [len(guest)]).lastrowid
    with db.blobopen("bookings", "guest", row) as blob:
        blob.write(guest.encode())
        race()
    return row


def begin_and_book(db, guest, begin):
    db.execute(begin)
    db.execute("UPDATE rooms SET taken = taken + 1")
    return db.execute(INSERT, [guest]).lastrowid


def repeats(begin, commit):
    def habit(db, guest, _round):
        try:
            row = begin_and_book(db, guest, begin)
            try:
                db.execute(commit)
            except sqlite3.Error:
                db.execute(commit)
            return row
        finally:
            db.rollback()

    habit.__name__ = f"repeats_{commit.split()[0].lower()}"
    return habit


def repeats_the_commit_method(db, guest, _round):
    """`commit()` does nothing, and succeeds, if SQLite says that no transaction is open."""
    try:
        row = begin_and_book(db, guest, "BEGIN")
        try:
            db.commit()
        except sqlite3.Error:
            db.commit()
        return row
    finally:
        db.rollback()


def never_rolls_back(db, guest, round):
    """Transactions and lone inserts take turns."""
    if round % 2:
        return execute(db, guest, round)
    row = begin_and_book(db, guest, "BEGIN")
    db.commit()
    return row


HABITS = [
    execute,
    fetches_one,
    writes_a_blob,
    repeats("BEGIN", "COMMIT"),
    repeats("SAVEPOINT s", "RELEASE s"),
    repeats_the_commit_method,
    never_rolls_back,
]
for habit in HABITS:
    with closing(sqlite3.connect("hotel.db", isolation_level=None)) as db:
        db.create_function("race", 2, race)
        for round in range(int(rounds)):
            guest = f"{writer}-{habit.__name__}-{round}"
            rivals_guests[:] = [f"{guest}-rival"] if round == 0 else []
            try:
                print(habit(db, guest, round), guest)
            except sqlite3.Error as error:
                print(guest, error, file=sys.stderr)
