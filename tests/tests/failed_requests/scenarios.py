"""What the application under test does. Any unit of work can be repeated, and be cut short anywhere."""

import dataclasses
import enum
import functools
import sqlite3
from contextlib import closing

#: Small pages make deep trees of few rows.
COMMON_SCHEMA = """
    PRAGMA page_size = 512;
    CREATE TABLE halves(first, second);
    INSERT INTO halves VALUES (0, 0);
    CREATE TEMP TABLE numbers AS
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60) SELECT i FROM n;
"""
# It reads the value, so that a rival that commits after it can't come before it, as one could before a merge.
FIRST_HALF = "UPDATE halves SET first = 1 * first + 1"
SECOND_HALF = "UPDATE halves SET second = second + 1"
HALVES = "SELECT * FROM halves"


class Kind(enum.Enum):
    """What else is true of the application's connection."""

    PLAIN = "nothing"
    TRACED = "it sets its own trace callback around each statement, so that the extension's is never there in time"
    LOGGED = "it has a trace callback of its own, which the extension's is put in front of"
    GUARDED = "its authorizer refuses pragmas that the application does not use"
    READING = "a statement that reads no table stays unfinished"
    ATTACHED = "the database is attached to one in memory"


@dataclasses.dataclass
class Elsewhere:
    """In place of a unit of work, another client runs this."""

    sql: str


@dataclasses.dataclass
class Scenario:
    schema: str
    #: Units of work, each a list of steps. A step is SQL, or a function of a connection.
    work: list
    #: What another client commits.
    rival: str
    #: Queries that between them show all of the data.
    questions: list
    #: Statements that fail, or return something else than on a local file, if a module finds damage.
    checks: list = ()
    #: The kinds of connection on which SQLite, or these steps, could not do the work.
    impossible: tuple = ()

    @functools.cached_property
    def template(self):
        return in_memory(self.schema)


class Stuck(Exception):
    """A call would never have returned."""


def in_memory(schema):
    db = sqlite3.connect(":memory:", isolation_level=None)
    db.executescript(COMMON_SCHEMA + schema)
    return db


def transaction(*steps, begin="BEGIN", commit="COMMIT"):
    return [begin, FIRST_HALF, *steps, SECOND_HALF, commit]


def commits_quietly(step):
    """Marks a step that commits in a call whose result Python ignores. The connection's next use must tell."""

    @functools.wraps(step)
    def with_next_use(db):
        result = step(db)
        db.execute(HALVES).fetchall()
        return result

    with_next_use.commits_quietly = True
    return with_next_use


def full_text(module, rank, more=()):
    add = "INSERT INTO docs(body) VALUES ('common fresh word7')"
    search = f"SELECT rowid, {rank} FROM docs WHERE docs MATCH 'word7 OR fresh' ORDER BY rowid"
    return Scenario(
        schema=f"""
            CREATE VIRTUAL TABLE docs USING {module}(body);
            INSERT INTO docs(body) SELECT 'common word' || (i % 9) || ' only' || i FROM numbers;
            INSERT INTO docs(body) VALUES ('a second segment');
            {"; ".join(more)}""",
        work=[
            transaction(add, search, "DELETE FROM docs WHERE rowid = 16"),
            [add],
            transaction(
                "UPDATE docs SET body = body || ' fresh' WHERE rowid = 34",
                "INSERT INTO docs(docs) VALUES ('optimize')",
                begin="BEGIN IMMEDIATE",
            ),
        ],
        rival="INSERT INTO docs(body) VALUES ('a fresh rival')",
        questions=[search, "SELECT rowid, body FROM docs", "SELECT count(*) FROM docs WHERE docs MATCH 'common'"],
        checks=["INSERT INTO docs(docs) VALUES ('integrity-check')"],
    )


def rtree():
    search = "SELECT id FROM zones WHERE high > 20 AND low < 45 ORDER BY id"
    return Scenario(
        schema="""
            CREATE VIRTUAL TABLE zones USING rtree(id, low, high, +name);
            INSERT INTO zones SELECT i, i, i + 1, 'zone ' || i FROM numbers;
            INSERT INTO zones SELECT i + 60, i + 60, i + 61, 'zone ' || i FROM numbers;
            ANALYZE""",
        work=[
            transaction(
                "INSERT INTO zones VALUES (NULL, 1, 2, 'near')",
                "INSERT INTO zones VALUES (NULL, 110, 111, 'far')",
                search,
            ),
            ["UPDATE zones SET high = high + 30 WHERE id = 5"],
            transaction(
                "DELETE FROM zones WHERE id BETWEEN 58 AND 70", begin="SAVEPOINT outermost", commit="RELEASE outermost"
            ),
        ],
        rival="INSERT INTO zones VALUES (NULL, 30, 31, 'rival')",
        questions=[search, "SELECT * FROM zones ORDER BY id"],
        checks=["SELECT rtreecheck('zones')"],
    )


ORDERS = """
    CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, customer, note);
    CREATE INDEX by_customer ON orders(customer);
    INSERT INTO orders(customer, note) SELECT i % 7, printf('%.30c', 'x') FROM numbers;
"""
ADD_ORDER = "INSERT INTO orders(customer, note) VALUES (3, 'new')"
ALL_ORDERS = "SELECT * FROM orders"


def with_orders(work, schema="", questions=(), **more):
    return Scenario(ORDERS + schema, work, ADD_ORDER, [ALL_ORDERS, *questions], **more)


def first_load():
    """The schema and its statistics are loaded inside a transaction, and again after a change to them."""
    spares = "".join(f"CREATE TABLE spare{n}(a UNIQUE); INSERT INTO spare{n} VALUES (1);" for n in range(12))
    return with_orders(
        schema=spares + "ANALYZE",
        work=[
            transaction(ADD_ORDER, begin="BEGIN IMMEDIATE"),
            transaction("CREATE INDEX IF NOT EXISTS by_note ON orders(note)", "ANALYZE sqlite_schema", ADD_ORDER),
        ],
        questions=["SELECT name FROM sqlite_schema ORDER BY name"],
        impossible=[Kind.ATTACHED],
    )


def analyze():
    return with_orders(
        schema="ANALYZE",
        work=[transaction(ADD_ORDER, "ANALYZE", ADD_ORDER), ["ANALYZE orders"]],
        questions=["SELECT * FROM sqlite_stat1 ORDER BY tbl, idx"],
        impossible=[Kind.ATTACHED],
    )


def triggers():
    """The modules' statements run inside a trigger, inside a statement that may have to be undone alone."""
    return with_orders(
        schema="""
            CREATE VIRTUAL TABLE notes USING fts5(note, content=orders, content_rowid=id);
            INSERT INTO notes(notes) VALUES ('rebuild');
            CREATE VIRTUAL TABLE places USING rtree(id, low, high);
            INSERT INTO places SELECT id, id, id + 1 FROM orders;
            CREATE TRIGGER added AFTER INSERT ON orders BEGIN
                INSERT INTO notes(rowid, note) VALUES (new.id, new.note);
                INSERT INTO places VALUES (new.id, new.customer, new.id);
            END;
            CREATE TRIGGER removed AFTER DELETE ON orders BEGIN
                INSERT INTO notes(notes, rowid, note) VALUES ('delete', old.id, old.note);
                DELETE FROM places WHERE id = old.id;
            END""",
        work=[
            transaction("INSERT OR IGNORE INTO orders(customer, note) VALUES (1, 'new'), (6, 'new')"),
            ["DELETE FROM orders WHERE id IN (2, 50)"],
        ],
        questions=["SELECT rowid, rank FROM notes('new') ORDER BY rowid", "SELECT * FROM places ORDER BY id"],
        checks=["INSERT INTO notes(notes, rank) VALUES ('integrity-check', 1)", "SELECT rtreecheck('places')"],
    )


def blobs():
    def read_blob(db):
        with db.blobopen("files", "content", 2, readonly=True) as blob:
            return blob.read()

    def write_blob(db):
        with db.blobopen("files", "content", 1) as blob:
            count = blob[2000]
            blob[100:2100] = bytes([count + 1]) * 2000

    return Scenario(
        schema="CREATE TABLE files(content); INSERT INTO files VALUES (zeroblob(2500)), (printf('%.1500c', 'x'))",
        work=[transaction(write_blob, read_blob), [commits_quietly(write_blob)], [read_blob]],
        rival="UPDATE files SET content = content || 'y' WHERE rowid = 2",
        questions=["SELECT * FROM files"],
        impossible=[Kind.ATTACHED],
    )


def returning():
    add = "INSERT INTO orders(customer, note) VALUES (1, 'one'), (6, 'two') RETURNING id"

    def first_row(db):
        with closing(db.execute(add)) as cursor:
            return cursor.fetchone()

    return with_orders([[commits_quietly(first_row)], [add], transaction(first_row)])


def flushes():
    """FTS5 writes out what it holds at `COMMIT` and, in SQLite 3.40, as a statement ends or is reset."""
    add = "INSERT INTO orders(customer, note) VALUES (1, 'one'), (6, 'two')"

    def first_row(db):
        with closing(db.execute(f"{add} RETURNING id")) as cursor:
            return cursor.fetchone()

    first_row.retries = True
    return with_orders(
        schema="""
            CREATE VIRTUAL TABLE notes USING fts5(note);
            INSERT INTO notes(notes, rank) VALUES ('automerge', 2);
            INSERT INTO notes(notes, rank) VALUES ('crisismerge', 2);
            INSERT INTO notes(rowid, note) SELECT i + 1000, printf('%.20c', 'w') || i FROM numbers;
            CREATE TRIGGER added AFTER INSERT ON orders BEGIN
                INSERT INTO notes(rowid, note) VALUES (new.id, new.note);
            END""",
        work=[transaction(first_row), transaction(add), transaction("INSERT INTO notes VALUES ('one more')")],
        questions=["SELECT rowid FROM notes('one') ORDER BY rowid"],
        checks=["INSERT INTO notes(notes) VALUES ('integrity-check')"],
    )


def integrity():
    def check(db):
        return db.execute("PRAGMA integrity_check").fetchall()

    check.retries = True
    # A new connection's first check connects each module, which runs statements of its own as the check is prepared.
    kinds = enumerate(["fts4", "fts5", "rtree", "rtree"])
    modules = "".join(f"CREATE VIRTUAL TABLE module{n} USING {kind}(a, b, c);" for n, kind in kinds) + "ANALYZE"
    # With a stale schema SQLite then prepares it again, and forgets their errors.
    work = [
        [HALVES],
        Elsewhere("CREATE TABLE late(a)"),
        ["BEGIN", check, FIRST_HALF, check, SECOND_HALF, "COMMIT"],
        [check],
    ]
    return with_orders(work, modules, impossible=[Kind.GUARDED, Kind.ATTACHED])


def copy(source, destination, pages=-1):
    """The loop that SQLite's documentation gives, which calls again for as long as it is told `SQLITE_BUSY`."""
    steps = iter(range(500))

    def progress(*_):
        if source.in_transaction:
            raise sqlite3.OperationalError("SQLite copies no database that its connection is writing")
        if next(steps, None) is None:
            raise Stuck("a backup does not end")

    source.backup(destination, pages=pages, progress=progress, sleep=0)


def contents(db):
    with closing(db):
        return [db.execute(sql).fetchall() for sql in ("PRAGMA integrity_check", HALVES, ALL_ORDERS)]


#: Free pages are not stored, so a copy has to ask for them.
WITH_FREE_PAGES = "CREATE TABLE gone AS SELECT zeroblob(2000); DROP TABLE gone"


def backup_from():
    def back_up(db, pages=-1):
        destination = sqlite3.connect(":memory:")
        copy(db, destination, pages)
        return contents(destination)

    def back_up_in_steps(db):
        return back_up(db, pages=4)

    work = [[back_up], transaction(ADD_ORDER), [back_up_in_steps]]
    return with_orders(work, WITH_FREE_PAGES, impossible=[Kind.ATTACHED])


def backup_into():
    smaller = in_memory(ORDERS + "DELETE FROM orders WHERE id > 9; VACUUM")
    larger = in_memory(ORDERS + "UPDATE orders SET note = note || note;" + WITH_FREE_PAGES)

    def restore(db):
        copy(smaller, db)

    def restore_in_steps(db):
        copy(larger, db, pages=4)

    restore.retries = restore_in_steps.retries = True
    return with_orders([[restore], transaction(ADD_ORDER), [restore_in_steps]], impossible=[Kind.ATTACHED])


def serialize():
    def take_image(db):
        image, destination = db.serialize(), sqlite3.connect(":memory:")
        destination.deserialize(image)
        try:
            return contents(destination)
        except sqlite3.DatabaseError as error:
            return f"an image of which SQLite says: {error}"

    take_image.retries = True
    work = [[take_image], transaction(ADD_ORDER), ["BEGIN", HALVES, take_image, "COMMIT"]]
    return with_orders(work, WITH_FREE_PAGES, impossible=[Kind.ATTACHED])


SCENARIOS = {
    "fts3": lambda: full_text("fts3", "matchinfo(docs)"),
    "fts4": lambda: full_text("fts4", "matchinfo(docs, 'nalx')", ["INSERT INTO docs(docs) VALUES ('automerge=2')"]),
    "fts5": lambda: full_text("fts5", "rank"),
    **{
        scenario.__name__: scenario
        for scenario in (rtree, first_load, analyze, triggers, blobs, returning, flushes, integrity)
    },
    **{scenario.__name__: scenario for scenario in (backup_from, backup_into, serialize)},
}
