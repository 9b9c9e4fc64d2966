#!/usr/bin/python3
"""A statement that was prepared earlier and needs only page 1 reads the past, in a database that is attached to `:memory:`.

The application sets its trace callback inside a transaction, then sets locking_mode=EXCLUSIVE, and commits. The control sets
no callback. Cause: from the new callback on, SQLite makes no call to the extension at all. The first use of any other page
finds it out."""

import sqlite3

import rig.c_interface  # noqa: F401
from rig.connections import attempt, connect
from rig.programs import serve
from rig.script import need, verdict

serve()
QUESTION = "PRAGMA shop.user_version"


def is_stale(name, has_callback):
    other, app = connect(name), sqlite3.connect(":memory:", uri=True, isolation_level=None)
    other.execute("CREATE TABLE t(n)"), app.execute(f"ATTACH 'file:{name}?vfs=pagefold' AS shop")
    for sql in "SELECT n FROM t", "BEGIN", QUESTION:
        app.execute(sql).fetchall()
    has_callback and app.set_trace_callback(lambda sql: None)
    attempt(app, "PRAGMA locking_mode = EXCLUSIVE"), attempt(app, "COMMIT")
    other.execute("PRAGMA user_version = 1")
    return attempt(app, QUESTION) == [(0,)]


need(not is_stale("control", False), "the control failed")
verdict(is_stale("traced", True), "user_version misses a commit that came before it")
