"""What only SQLite's C interface can do, on the system's SQLite. The second argument names the case."""

import ctypes
import functools
import json
import sqlite3
import sys
import time

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
URI = "file:db?vfs=pagefold"
SQLITE_OPEN_READWRITE_URI, SQLITE_DONE = 0x42, 101


def connect():
    db = sqlite3.connect(URI, uri=True, isolation_level=None)
    db.executescript("SELECT * FROM sqlite_schema; BEGIN IMMEDIATE; ROLLBACK")
    return db


def row_commits(db):
    return json.loads(db.execute("PRAGMA pagefold_stats").fetchone()[0])["row_commits"]


def legacy_prepare():
    """Its plan never rests on a bound pattern, where that of a second compilation would."""
    add = "INSERT INTO name SELECT ?, ? WHERE NOT EXISTS (SELECT 1 FROM name WHERE text GLOB ?)"
    other = connect()
    other.executescript("CREATE TABLE name(id INTEGER PRIMARY KEY, text TEXT); CREATE INDEX by_text ON name(text)")
    other.execute(add, [1, "max", "max*"])
    sqlite, db, statement, rivals = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), ctypes.c_void_p(), []
    sqlite.sqlite3_open_v2(URI.encode(), ctypes.byref(db), SQLITE_OPEN_READWRITE_URI, None)
    sqlite.sqlite3_exec(db, b"SELECT * FROM name; BEGIN IMMEDIATE; ROLLBACK", None, None, None)
    sqlite.sqlite3_prepare(db, add.encode(), -1, ctypes.byref(statement), None)

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
    def before_commit(_):
        if rivals:
            other.execute(add, rivals.pop())
        return 0

    def run(number, text, pattern):
        sqlite.sqlite3_bind_int(statement, 1, number)
        sqlite.sqlite3_bind_text(statement, 2, text, -1, None)
        sqlite.sqlite3_bind_text(statement, 3, pattern, -1, None)
        code = sqlite.sqlite3_step(statement)
        sqlite.sqlite3_reset(statement)
        return code

    sqlite.sqlite3_commit_hook(db, before_commit, None)
    assert run(2, b"ann", b"ann*") == SQLITE_DONE
    other.execute("DELETE FROM name WHERE id = 2")
    rivals.append([3, "zoe-1", "zoe*"])
    run(4, b"zoe-2", b"zoe*")
    assert other.execute("SELECT text FROM name WHERE text GLOB 'zoe*'").fetchall() == [("zoe-1",)]
    assert row_commits(other) > 0


def writing_function():
    """The function remembers the id of the row that it has added, so a second run would not add it again."""
    db, other = connect(), connect()
    other.executescript("CREATE TABLE tags(id INTEGER PRIMARY KEY, name); CREATE TABLE posts(tag)")

    @functools.cache
    def tag_id(name):
        added = db.execute("INSERT INTO tags(name) VALUES (?)", [name]).lastrowid
        other.execute("INSERT INTO tags(name) VALUES ('theirs')")
        return added

    db.create_function("tag_id", 1, tag_id)
    try:
        db.execute("INSERT INTO posts VALUES (tag_id('mine'))")
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY
    assert other.execute("SELECT * FROM posts").fetchall() == []


def connecting_module():
    """The module's own first statement is the one that finds the schema changed."""
    other = connect()
    other.executescript("CREATE TABLE t(a); CREATE VIRTUAL TABLE zone USING rtree(id, x0, x1)")
    db = connect()
    db.execute("INSERT INTO t VALUES (1)")
    assert row_commits(db) == 1
    other.execute("CREATE INDEX t_a ON t(a)")
    db.executescript("BEGIN IMMEDIATE; REPLACE INTO zone VALUES (1, 2, 3); COMMIT")


def pages_after_rows():
    """It compares processor time, and takes the least of three, so a busy machine makes no difference."""
    db, count = connect(), "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < ?)"
    db.executescript("CREATE TABLE doc(id INTEGER PRIMARY KEY, n, body); CREATE TABLE tag(name PRIMARY KEY, v) WITHOUT ROWID")
    db.execute(f"INSERT INTO doc {count} SELECT i, 0, zeroblob(3000) FROM c", [3000])

    def insert_after(updates):
        db = connect()
        db.execute("BEGIN IMMEDIATE")
        db.executemany("UPDATE doc SET n = n + 1 WHERE id = ?", [[i + 1] for i in range(updates)])
        began = time.thread_time()
        db.execute(f"INSERT INTO tag {count} SELECT hex(randomblob(16)), i FROM c", [300_000])
        took = time.thread_time() - began
        db.execute("ROLLBACK")
        return took

    few, many = map(min, zip(*[(insert_after(1), insert_after(3000)) for _ in range(3)]))
    assert many < 4 * few, (few, many)


globals()[sys.argv[2]]()
