"""Loads the extension in the way that the second argument names, and prints what came of it."""

import ctypes
import json
import shutil
import sqlite3
import sys

sqlite, extension = ctypes.CDLL("libsqlite3.so.0"), ctypes.CDLL(sys.argv[1])


def run_once(entry):
    sqlite.sqlite3_auto_extension(entry)
    sqlite3.connect(":memory:").close()
    sqlite.sqlite3_cancel_auto_extension(entry)


def write():
    """Makes one commit in peace, and one that meets a conflict at its first attempt."""
    db, other = (sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None) for _ in range(2))
    db.executescript("BEGIN IMMEDIATE; ROLLBACK; UPDATE t SET n = 1 WHERE id = 1")
    stats = json.loads(db.execute("PRAGMA pagefold_stats").fetchone()[0])
    rivals = ["UPDATE t SET n = n + 10 WHERE id = 1"]
    db.create_collation("race", lambda *_: [rivals and other.execute(rivals.pop()), -1][1])
    try:
        db.execute("UPDATE t SET n = n + (n || '' < 'x' COLLATE race) WHERE id = 1")
        outcome = "run again"
    except sqlite3.OperationalError as error:
        outcome = "busy" if error.sqlite_errorcode & 255 == sqlite3.SQLITE_BUSY else error
    print("rows" if stats["row_commits"] else "pages", outcome, *db.execute("SELECT n FROM t").fetchone(), sep=", ")


def ordinarily():
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    try:
        loader.load_extension(sys.argv[1])
    except sqlite3.OperationalError as error:
        return print(error)
    write()


def with_a_second_copy():
    run_once(extension.sqlite3_pagefold_auto_init)
    run_once(ctypes.CDLL(shutil.copy(sys.argv[1], "./libpagefold.so")).sqlite3_pagefold_auto_init)
    write()


def as_automatic_extension():
    run_once(extension.sqlite3_pagefold_auto_init)
    write()


def without_trace():
    """As a build with SQLITE_OMIT_TRACE is."""
    trace_v2 = 214
    refuse_with(trace_v2, None)


def locking_exclusively():
    """As a build with SQLITE_DEFAULT_LOCKING_MODE=1 is."""
    compileoption_used, options = 161, (b"DEFAULT_LOCKING_MODE", b"DEFAULT_LOCKING_MODE=1")
    used = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(lambda option: option in options)
    refuse_with(compileoption_used, ctypes.cast(used, ctypes.c_void_p))


def refuse_with(slot, function):
    """Hands it a copy of the table of functions, with one changed."""
    slots_in_3_40 = 266
    table, error = (ctypes.c_void_p * slots_in_3_40)(), ctypes.c_char_p()

    @ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3)
    def copy(_db, _error, routines):
        ctypes.memmove(table, routines, ctypes.sizeof(table))
        return 0

    run_once(copy)
    table[slot] = function
    assert extension.sqlite3_pagefold_init(None, ctypes.byref(error), table) == sqlite3.SQLITE_ERROR
    print(error.value.decode())


globals()[sys.argv[2]]()
