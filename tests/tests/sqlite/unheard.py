"""What becomes of a connection whose statements go unheard. The arguments are a part's name, and the extension."""

import ctypes
import os
import sqlite3
import sys

CAN_RELAY = os.environ["PAGEFOLD_SQLITE_INTERNALS"] != "never"
SQLITE = ctypes.CDLL("libsqlite3.so.0")
loader = sqlite3.connect(":memory:", uri=True)
loader.enable_load_extension(True)
loader.load_extension(sys.argv[2])


def connect(name):
    return sqlite3.connect(name, uri=True, isolation_level=None)


def new_database():
    name = f"file:db{os.urandom(8).hex()}?vfs=pagefold"
    connect(name).executescript("CREATE TABLE t(n); INSERT INTO t VALUES (0)")
    return name


def attempt(db, sql):
    try:
        return db.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


def is_refused(db, sql):
    if attempt(db, sql) != "SQLITE_CANTOPEN":
        return False
    assert "trace callback" in db.execute("PRAGMA pagefold_error").fetchone()[0]
    return True


def refused():
    statements = "SELECT n FROM t", "UPDATE t SET n = 1", "BEGIN IMMEDIATE", "CREATE TABLE u(n)", "VACUUM", "PRAGMA user_version"
    for sql in statements:
        for callback, is_known in (len, True), (len, False), (None, True):
            db = connect(new_database())
            if is_known:
                db.execute(sql).fetchall(), db.rollback(), db.execute("DROP TABLE IF EXISTS u")
            db.set_trace_callback(callback)
            for _ in range(1 if CAN_RELAY else 3):
                assert is_refused(db, sql) != CAN_RELAY, (sql, callback, is_known)

    db = connect(new_database())
    db.set_authorizer(lambda action, *_: sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK)
    db.executescript("BEGIN; SELECT n FROM t")
    db.set_trace_callback(len)
    if os.environ["PAGEFOLD_SQLITE_INTERNALS"] == "off":
        # Statements may have gone unheard, so the transaction is busy once.
        assert attempt(db, "UPDATE t SET n = 1").startswith("SQLITE_BUSY")
        db.rollback(), db.executescript("BEGIN; SELECT n FROM t"), db.set_trace_callback(len)
    assert attempt(db, "UPDATE t SET n = 1") == ([] if CAN_RELAY else "SQLITE_CANTOPEN")

    # It was opened before the extension was loaded.
    past = new_database()
    outcomes = [attempt(loader, sql) for sql in (f"ATTACH '{past}' AS shop", "SELECT n FROM t")]
    assert outcomes == [[], [(0,)]] if CAN_RELAY else "SQLITE_CANTOPEN" in outcomes, outcomes


def never_refused():
    name = new_database()
    attached = connect(":memory:")
    attached.execute(f"ATTACH '{name}' AS shop")
    for db in connect(name), attached:
        for step in range(3):
            # Each of its statements is then prepared again, and no second start is announced.
            connect(name).executescript(f"CREATE TABLE more{id(db)}_{step}(n); UPDATE t SET n = x'00'")
            with db.blobopen("t", "n", 1, name="shop" if db is attached else "main") as blob:
                blob.write(b"x")
            for _ in db.execute("SELECT * FROM t, (VALUES (1), (2))"):
                db.execute("UPDATE t SET n = 1")
            db.executescript("VACUUM; ANALYZE; BEGIN; SELECT n FROM t; UPDATE t SET n = 2; COMMIT")
            assert attempt(db, "PRAGMA integrity_check") == [("ok",)]


def too_many_callbacks():
    name, Callback = new_database(), ctypes.CFUNCTYPE(ctypes.c_int)
    callbacks, codes = [Callback(lambda: 0) for _ in range(65)], []
    for callback in callbacks:
        db = ctypes.c_void_p()
        SQLITE.sqlite3_open_v2(name.encode(), ctypes.byref(db), 0x42, None)
        SQLITE.sqlite3_trace_v2(db, 1, callback, None)
        codes.append(SQLITE.sqlite3_exec(db, b"SELECT n FROM t", None, None, None))
        SQLITE.sqlite3_close(db)
    assert codes == [0 if CAN_RELAY else sqlite3.SQLITE_CANTOPEN] * 64 + [sqlite3.SQLITE_CANTOPEN], codes


def serialize():
    db = connect(new_database())
    db.executescript("BEGIN; SELECT n FROM t")
    db.set_trace_callback(len)
    try:
        assert db.serialize() and CAN_RELAY
    except sqlite3.OperationalError:
        assert not CAN_RELAY


def exclusive():
    afterwards = "PRAGMA locking_mode = NORMAL", "PRAGMA mmap_size = 0", "BEGIN", "SELECT 1"
    for sql in afterwards:
        for question in "SELECT n FROM t", "PRAGMA shop.user_version":
            name, db = new_database(), connect(":memory:")
            db.executescript(f"ATTACH '{name}' AS shop; BEGIN; SELECT n FROM t")
            db.set_trace_callback(len)
            db.execute("PRAGMA locking_mode = EXCLUSIVE").fetchall(), db.commit()
            attempt(db, sql)
            connect(name).executescript("BEGIN; UPDATE t SET n = 1; PRAGMA user_version = 1; COMMIT")
            for _ in range(3):
                assert attempt(db, question) != [(0,)], (sql, question)
            attempt(db, "ROLLBACK"), attempt(db, "PRAGMA locking_mode = NORMAL"), attempt(db, question)
            assert attempt(db, question) == [(1,)] or not CAN_RELAY, (sql, question)


globals()[sys.argv[1]]()
