"""Connections that our timer can use in its own thread, between the program's calls.

Python asks SQLite for an error only once the call that failed has returned. A call from another thread in between would
clear it, and a query that had failed would seem to have no more rows.
"""

import functools
import re
import sqlite3
import threading

# SQLite knows a database by a path that ends in its name and a serial number.
_ALIAS = re.compile(r".*/(.*)~\d+$")


def mutex_of(db):
    return db.pagefold_mutex if isinstance(db, Connection) else threading.RLock()


def _guarded(method):
    @functools.wraps(method)
    def call(cursor, *arguments, **options):
        with mutex_of(cursor.connection):
            return method(cursor, *arguments, **options)

    return call


class Cursor(sqlite3.Cursor):
    execute = _guarded(sqlite3.Cursor.execute)
    executemany = _guarded(sqlite3.Cursor.executemany)
    executescript = _guarded(sqlite3.Cursor.executescript)
    fetchone = _guarded(sqlite3.Cursor.fetchone)
    fetchmany = _guarded(sqlite3.Cursor.fetchmany)
    fetchall = _guarded(sqlite3.Cursor.fetchall)
    __next__ = _guarded(sqlite3.Cursor.__next__)


def _adds_functions(method):
    @functools.wraps(method)
    def call(db, *arguments, **options):
        db.has_own_functions |= not options.get("deterministic")
        return method(db, *arguments, **options)

    return call


class Connection(sqlite3.Connection):
    #: Whether a statement may call a function of the program's that has effects.
    has_own_functions = False

    create_function = _adds_functions(sqlite3.Connection.create_function)
    create_aggregate = _adds_functions(sqlite3.Connection.create_aggregate)
    create_window_function = _adds_functions(sqlite3.Connection.create_window_function)
    if hasattr(sqlite3.Connection, "enable_load_extension"):
        enable_load_extension = _adds_functions(sqlite3.Connection.enable_load_extension)

    def __init__(self, *arguments, **options):
        self.pagefold_mutex, self.has_authorizer, self.has_foreign_cursors = threading.RLock(), False, False
        super().__init__(*arguments, **options)
        self.pagefold_database = database_of(self)

    def set_authorizer(self, authorizer_callback):
        self.has_authorizer = authorizer_callback is not None
        super().set_authorizer(authorizer_callback)

    def cursor(self, factory=Cursor):
        cursor = super().cursor(factory)
        if not isinstance(cursor, Cursor):
            with self.pagefold_mutex:
                self.has_foreign_cursors = True
        return cursor

    def execute(self, sql, parameters=(), /):
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql, parameters, /):
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script, /):
        return self.cursor().executescript(script)

    def commit(self):
        with self.pagefold_mutex:
            super().commit()


def database_of(db):
    """The name of a connection's database, or None if this thread can't ask it."""
    if name := getattr(db, "pagefold_database", None):
        return name
    path = _path_of(db)
    return path and _ALIAS.sub(r"\1", path)


def is_pagefold(db):
    return bool(_ALIAS.match(_path_of(db) or ""))


def _path_of(db):
    try:
        [(_, _, alias), *_] = Cursor(db).execute("PRAGMA database_list").fetchall()
    except sqlite3.Error:
        return None
    return "/" + (alias if isinstance(alias, str) else alias.decode())


def can_be_shared(db):
    """Whether another thread can use `db` while it has its mutex.

    SQLite must not call Python in that thread. It would wait for the GIL while it has the connection, and another thread may
    do the reverse. A program's own kind of connection may have an authorizer that we don't know of.
    """
    return isinstance(db, Connection) and not (db.has_authorizer or db.has_foreign_cursors) and sqlite3.threadsafety == 3
