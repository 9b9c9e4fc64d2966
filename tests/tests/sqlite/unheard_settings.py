"""Settings on a connection that may have a trace callback of its own. The arguments are a part's name, and the extension."""

import os
import sqlite3
import sys

HAS_INTERNALS = os.environ["PAGEFOLD_SQLITE_INTERNALS"] == "on"
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[2])


def connect(name, is_traced=False, attached=None):
    db = sqlite3.connect(name, uri=True, isolation_level=None)
    if attached:
        db.execute("ATTACH ? AS shop", [attached])
    if is_traced:
        db.set_trace_callback(lambda sql: None)
    return db


def new_database():
    return f"file:db{os.urandom(8).hex()}?vfs=pagefold"


def number(db, sql):
    """None if it is refused."""
    try:
        return db.execute(sql).fetchall()[0][0]
    except sqlite3.OperationalError:
        return None


def counts(is_traced):
    db = connect(new_database(), is_traced)
    db.executescript("PRAGMA auto_vacuum = FULL; CREATE TABLE t(v); INSERT INTO t VALUES (zeroblob(100000))")
    db.executescript("CREATE TABLE last AS SELECT 7; BEGIN; DELETE FROM t")
    both = lambda: [number(db, "PRAGMA page_count"), number(db, "PRAGMA freelist_count")]
    assert both() == ([3, 0] if HAS_INTERNALS else [None, None]), both()
    db.execute("COMMIT")
    for _ in range(2):
        assert both() == [3, 0], both()
        assert number(db, "SELECT * FROM pragma_page_count") == (3 if HAS_INTERNALS else None)
        assert number(db, "SELECT * FROM last") == 7
        assert len(db.serialize()) > 100000
        both(), db.execute("INSERT INTO t VALUES (1)")
        assert number(db, "PRAGMA integrity_check") == "ok"


def open_count(is_traced):
    for count in "page_count", "freelist_count":
        db = connect(new_database(), is_traced)
        db.executescript("PRAGMA auto_vacuum = FULL; CREATE TABLE t AS SELECT zeroblob(100000); CREATE TABLE last AS SELECT 7; DELETE FROM t")
        whole = len(db.serialize())
        cursor = db.execute(f"PRAGMA {count}")
        try:
            assert len(db.serialize()) == whole
        except sqlite3.OperationalError:
            assert not HAS_INTERNALS
        cursor.close()
        assert len(db.serialize()) == whole


def kept_count(is_traced):
    if is_traced and not HAS_INTERNALS:
        return
    db = connect(new_database(), is_traced)
    db.executescript("PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE t AS SELECT zeroblob(100000)")
    # The driver keeps this statement prepared.
    free = lambda: number(db, "PRAGMA freelist_count")
    assert free() == 0
    db.execute("BEGIN")
    assert free() == 0
    db.execute("DELETE FROM t")
    assert free() == (0 if HAS_INTERNALS else None)
    db.execute("COMMIT")
    assert free() == number(db, "SELECT count(*) FROM t") == 0


def wal(is_traced):
    for main in ":memory:", f"local{is_traced}{HAS_INTERNALS}":
        name = new_database()
        connect(name).execute("CREATE TABLE t(n)")
        db = connect(main, is_traced, name)
        db.executescript("PRAGMA journal_mode = OFF; PRAGMA journal_mode = WAL")
        try:
            db.executescript("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s; COMMIT")
        except sqlite3.OperationalError:
            assert is_traced and not HAS_INTERNALS
            db.rollback()
            db.execute("PRAGMA journal_mode = DELETE")
        db.execute("INSERT INTO t VALUES (2)")
        assert connect(name).execute("SELECT n FROM t").fetchall() == [(2,)]


def reader(is_traced):
    name = new_database()
    other = connect(name)
    other.executescript("CREATE TABLE t(n); CREATE TABLE log(n)")
    db = connect(":memory:", is_traced, name)
    db.executescript("PRAGMA journal_mode = WAL; BEGIN IMMEDIATE; SELECT * FROM t")
    other.execute("INSERT INTO log VALUES (1)")
    db.execute("COMMIT")


def exclusive(is_traced):
    if is_traced and not HAS_INTERNALS:
        return
    name = new_database()
    other, db = connect(name), connect(":memory:", is_traced, name)
    other.execute("CREATE TABLE t(n)")
    db.executescript("BEGIN; SELECT n FROM t; PRAGMA locking_mode = EXCLUSIVE; COMMIT")
    other.execute("PRAGMA user_version = 1")
    assert number(db, "PRAGMA shop.user_version") != 0


for is_traced in False, True:
    globals()[sys.argv[1]](is_traced)
