"""Small applications in which readers and writers meet on busy rows."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from sqlite3 import Connection

#: One request. It returns by how much it has raised its shape's tally, or None if it has only read.
Errand = Callable[[Connection], int | None]

BINS, AISLE, PRODUCTS, COUNTERS = 1000, 50, 200, 20
WORDS = [f"word{number}" for number in range(500)]


@dataclass
class Shape:
    about: str
    schema: str
    #: Each with its share of the requests.
    errands: list[tuple[float, Errand]]
    #: A query whose answer starts at 0.
    tally: str


@contextmanager
def transaction(db: Connection, begin: str = "BEGIN") -> Iterator[None]:
    db.execute(begin)
    yield
    db.execute("COMMIT")


def one(db: Connection, query: str, *values: object) -> int:
    return int(db.execute(query, values).fetchall()[0][0])


def numbers(count: int) -> str:
    return f"WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {count})"


def skewed(count: int) -> int:
    """A number below `count`, by Zipf's law."""
    return int((count + 1) ** random.random()) - 1


DEPOT = f"CREATE TABLE bin(id INTEGER PRIMARY KEY, crates); {numbers(BINS)} INSERT INTO bin SELECT i, 0 FROM n"
CRATES, ALL_CRATES = "SELECT crates FROM bin WHERE id = ?", "SELECT sum(crates) FROM bin"


def move(begin: str) -> Errand:
    def errand(db: Connection) -> int:
        with transaction(db, begin):
            for place, change in zip(random.sample(range(BINS), 2), (-1, 2), strict=True):
                db.execute("UPDATE bin SET crates = ? WHERE id = ?", [one(db, CRATES, place) + change, place])
        return 1

    return errand


def look_down_an_aisle(db: Connection) -> None:
    first = random.randrange(0, BINS, AISLE)
    with transaction(db):
        for place in range(first, first + AISLE):
            one(db, CRATES, place)


def restock_seldom(db: Connection) -> int | None:
    first, is_due = random.randrange(0, BINS, AISLE), random.random() < 0.03
    with transaction(db):
        one(db, "SELECT min(crates) FROM bin WHERE id BETWEEN ? AND ?", first, first + AISLE - 1)
        if is_due:
            db.execute("UPDATE bin SET crates = crates + 1 WHERE id = ?", [first])
    return 1 if is_due else None


SHOP = f"""CREATE TABLE session(id INTEGER PRIMARY KEY, user); {numbers(1000)} INSERT INTO session SELECT i, i FROM n;
    CREATE TABLE product(id INTEGER PRIMARY KEY, sold); {numbers(PRODUCTS)} INSERT INTO product SELECT i, 0 FROM n"""
USER, SOLD = "SELECT user FROM session WHERE id = ?", "SELECT sold FROM product WHERE id = ?"


def browse(db: Connection) -> None:
    with transaction(db):
        one(db, USER, random.randrange(1000))
        for _ in range(6):
            one(db, SOLD, skewed(PRODUCTS))
        time.sleep(0.005)


def buy(db: Connection) -> int:
    product = skewed(PRODUCTS)
    with transaction(db):
        one(db, USER, random.randrange(1000))
        db.execute("UPDATE product SET sold = ? WHERE id = ?", [one(db, SOLD, product) + 1, product])
    return 1


QUEUE = "CREATE TABLE job(id INTEGER PRIMARY KEY, is_done DEFAULT 0, body); CREATE INDEX waiting ON job(is_done, id)"
HEAD, JOBS = "SELECT id FROM job WHERE is_done = 0 ORDER BY id LIMIT 1", "SELECT count(*) + total(is_done) FROM job"


def enqueue(db: Connection) -> int:
    db.execute("INSERT INTO job(body) VALUES (randomblob(100))")
    return 1


def claim(db: Connection) -> int | None:
    with transaction(db):
        jobs = db.execute(HEAD).fetchall()
        db.executemany("UPDATE job SET is_done = 1 WHERE id = ?", jobs)
    return len(jobs) or None


def claim_at_once(db: Connection) -> int | None:
    return len(db.execute(f"UPDATE job SET is_done = 1 WHERE id = ({HEAD}) RETURNING id").fetchall()) or None


def show_the_queue(db: Connection) -> None:
    with transaction(db):
        one(db, "SELECT count(*) FROM job WHERE is_done = 0")
        db.execute(HEAD).fetchall()


HITS = f"CREATE TABLE counter(id INTEGER PRIMARY KEY, hits); {numbers(COUNTERS)} INSERT INTO counter SELECT i, 0 FROM n"
COUNT, ALL_HITS = "SELECT hits FROM counter WHERE id = ?", "SELECT sum(hits) FROM counter"


def add(db: Connection) -> int:
    db.execute("UPDATE counter SET hits = hits + 1 WHERE id = ?", [skewed(COUNTERS)])
    return 1


def read_and_add(db: Connection) -> int:
    counter = skewed(COUNTERS)
    with transaction(db, "BEGIN IMMEDIATE"):
        db.execute("UPDATE counter SET hits = ? WHERE id = ?", [one(db, COUNT, counter) + 1, counter])
    return 1


def show_a_counter(db: Connection) -> None:
    with transaction(db):
        one(db, COUNT, skewed(COUNTERS))
        time.sleep(0.005)


NOTES = "CREATE TABLE note(id INTEGER PRIMARY KEY, body); CREATE VIRTUAL TABLE search USING fts5(body)"


def add_a_note(db: Connection) -> int:
    note = [random.getrandbits(60), " ".join(random.sample(WORDS, 8))]
    with transaction(db, "BEGIN IMMEDIATE"):
        db.execute("INSERT INTO note VALUES (?, ?)", note)
        db.execute("INSERT INTO search(rowid, body) VALUES (?, ?)", note)
    return 1


def search(db: Connection) -> None:
    with transaction(db):
        for note in db.execute("SELECT rowid FROM search WHERE search MATCH ? LIMIT 5", random.sample(WORDS, 1)).fetchall():
            db.execute("SELECT body FROM note WHERE id = ?", note).fetchall()


SHAPES = {
    "reports": Shape(
        "moves after BEGIN IMMEDIATE, and reports that loop over the same query",
        DEPOT, [(85, move("BEGIN IMMEDIATE")), (15, look_down_an_aisle)], ALL_CRATES,
    ),
    "plain-reports": Shape("the same after a plain BEGIN", DEPOT, [(85, move("BEGIN")), (15, look_down_an_aisle)], ALL_CRATES),
    "few-reports": Shape("the same, with few reports", DEPOT, [(97, move("BEGIN")), (3, look_down_an_aisle)], ALL_CRATES),
    "rare-writers": Shape(
        "moves, and checks of a range of which few go on to write",
        DEPOT, [(60, move("BEGIN IMMEDIATE")), (40, restock_seldom)], ALL_CRATES,
    ),
    "site": Shape(
        "every request is a transaction that begins with its session",
        SHOP, [(70, browse), (30, buy)], "SELECT sum(sold) FROM product",
    ),
    "jobs": Shape("a queue with a status page", QUEUE, [(45, enqueue), (40, claim), (15, show_the_queue)], JOBS),
    "returning-jobs": Shape(
        "the same, claimed by one statement",
        QUEUE, [(45, enqueue), (40, claim_at_once), (15, show_the_queue)], JOBS,
    ),
    "hits": Shape("counters that are added to and shown", HITS, [(70, add), (30, show_a_counter)], ALL_HITS),
    "read-hits": Shape("the same, read and written back", HITS, [(50, read_and_add), (50, show_a_counter)], ALL_HITS),
    "search": Shape("a full-text index", NOTES, [(30, add_a_note), (70, search)], "SELECT count(*) FROM search"),
}
