"""Settings on a connection that may have a trace callback of its own. The arguments are a part's name, and the extension."""

import os
import sqlite3
import sys
from contextlib import closing

INTERNALS = os.environ["PAGEFOLD_SQLITE_INTERNALS"]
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
    db, local = connect(new_database(), is_traced), connect(f"counted{is_traced}{INTERNALS}")
    # The driver keeps these prepared.
    counts = lambda it: [number(it, sql) for sql in ("PRAGMA page_count", 'PRAGMA "main".page_count', "PRAGMA freelist_count")]
    for sql in (
        "PRAGMA auto_vacuum = INCREMENTAL", "CREATE TABLE t AS SELECT zeroblob(100000)", "CREATE TABLE last AS SELECT zeroblob(50000)",
        "BEGIN", "DELETE FROM t", "PRAGMA incremental_vacuum(5)", "COMMIT", "PRAGMA auto_vacuum = FULL", "DELETE FROM last",
    ):  # fmt: skip
        for it in db, local:
            it.execute(sql).fetchall()
        assert counts(db) == counts(local), sql
        with closing(db.execute("PRAGMA page_count")):
            assert len(db.serialize()) == len(local.serialize())
            assert number(db, "PRAGMA integrity_check") == "ok"


def wal(is_traced):
    for main in ":memory:", f"local{is_traced}{INTERNALS}":
        name = new_database()
        connect(name).execute("CREATE TABLE t(n)")
        db = connect(main, is_traced, name)
        db.executescript("PRAGMA journal_mode = OFF; PRAGMA journal_mode = WAL")
        try:
            db.executescript("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s; COMMIT")
        except sqlite3.OperationalError:
            assert is_traced and INTERNALS == "off"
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
    name = new_database()
    other, db = connect(name), connect(":memory:", is_traced, name)
    other.execute("CREATE TABLE t(n)")
    if is_traced and INTERNALS == "off":
        # A transaction that has begun unheard is busy once. The next one begins unheard too.
        assert db.execute("BEGIN") and number(db, "SELECT count(*) FROM t") is None
        db.rollback(), db.set_trace_callback(len)
    db.executescript("BEGIN; SELECT n FROM t; PRAGMA locking_mode = EXCLUSIVE; COMMIT")
    other.execute("PRAGMA user_version = 1")
    assert number(db, "PRAGMA shop.user_version") != 0


for is_traced in {False, INTERNALS != "never"}:
    globals()[sys.argv[1]](is_traced)
