"""Writes through two connections that have the obstacle which the second argument names."""

import ctypes
import sqlite3
import sys

extension, case = sys.argv[1:]
URI = "file:db?vfs=pagefold"


def load_as_newer_release():
    """Hands the extension a copy of the table of functions, in which SQLite says that it is 3.999.0."""
    global table, release
    sqlite, slots_in_3_40, libversion_number = ctypes.CDLL("libsqlite3.so.0"), 266, 67
    table, release = (ctypes.c_void_p * slots_in_3_40)(), ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 3_999_000)

    @ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3)
    def copy(_db, _error, routines):
        ctypes.memmove(table, routines, ctypes.sizeof(table))
        return 0

    sqlite.sqlite3_auto_extension(copy)
    sqlite3.connect(":memory:").close()
    sqlite.sqlite3_cancel_auto_extension(copy)
    table[libversion_number] = ctypes.cast(release, ctypes.c_void_p)
    assert ctypes.CDLL(extension).sqlite3_pagefold_init(None, ctypes.byref(ctypes.c_char_p()), table) & 255 == 0


def connect():
    db = sqlite3.connect(":memory:" if case == "attached" else URI, uri=True, isolation_level=None)
    if case == "attached":
        db.execute(f"ATTACH '{URI}' AS db")
    elif case == "hook":
        db.set_progress_handler(lambda: 0, 1000)
    elif case == "logged":
        db.set_trace_callback(lambda _: None)
    elif case == "cache_spill_off":
        db.execute("PRAGMA cache_spill = off")
    elif case == "no_pragmas":
        db.set_authorizer(lambda action, *_: sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK)
    elif case == "harmless":
        db.execute("PRAGMA cache_spill = true")
        db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
    return db


if case == "newer_sqlite":
    load_as_newer_release()
else:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(extension)

first = sqlite3.connect(URI, uri=True, isolation_level=None)
first.executescript("BEGIN; CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, x'00'); COMMIT")
for db in [first] if case == "alone" else [connect(), connect()]:
    for _ in range(5):
        if case in ("trace_callback", "alone"):
            db.set_trace_callback(lambda _: None)
        pragma = "PRAGMA mmap_size = 0;" if case == "mmap_refused" else ""
        db.executescript(f"BEGIN IMMEDIATE; {pragma} SELECT n FROM t WHERE id = 1; INSERT INTO t(n) VALUES (0); COMMIT")
    if case == "harmless":
        # This commits with no statement to be heard of.
        with db.blobopen("t", "n", 1) as blob:
            blob.write(b"x")
    if db is not first:
        db.close()
# This follows their reports on the same socket, so those have arrived.
first.execute("SELECT * FROM t").fetchall()
