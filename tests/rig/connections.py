"""Connections through the extension, in this process and in others."""

import functools
import json
import sqlite3
import subprocess
import sys
import textwrap

from .processes import call, spawn
from .programs import extension
from .script import succeeded

SERIES = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < %d) "

_LAST_ROWS = """
try:
    db = connect(sys.argv[1])
    print(json.dumps([db.execute(statement).fetchall() for statement in sys.argv[2:]][-1]))
except sqlite3.Error as error:
    print(json.dumps(str(error)))
"""


@functools.cache
def load_extension():
    loader = sqlite3.connect(":memory:", check_same_thread=False)
    loader.enable_load_extension(True)
    loader.load_extension(extension())
    return loader


def connect(name, extra="", **options):
    load_extension()
    return sqlite3.connect(f"file:{name}?vfs=pagefold{extra}", uri=True, isolation_level=None, **options)


def prelude(timeout):
    """The start of a program that has the extension, and a `connect` with this busy timeout."""
    return f"""
import json, os, sqlite3, sys, time
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension({extension()!r})
def connect(name, extra='', timeout={timeout}, **options):
    return sqlite3.connect('file:%s?vfs=pagefold%s' % (name, extra), uri=True, isolation_level=None, timeout=timeout, **options)
"""


def start_python(code, *arguments, busy_timeout=5, **options):
    """Starts another process that has the extension, and `connect`."""
    words = [sys.executable, "-u", "-c", prelude(busy_timeout) + textwrap.dedent(code), *arguments]
    return spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options)


def in_new_process(name, statements, busy_timeout, **options):
    """Runs statements where nothing is cached. Returns the last one's rows as lists, or the error's text."""
    return json.loads(succeeded(call([sys.executable, "-c", prelude(busy_timeout) + _LAST_ROWS, name, *statements], **options)))


def attempt(db, sql, *values):
    """The statement's rows, or its error as a text."""
    try:
        return db.execute(sql, *values).fetchall()
    except sqlite3.Error as error:
        return f"{getattr(error, 'sqlite_errorname', 'error')} ({error})"


def failed(outcome):
    return isinstance(outcome, str)


def one(db, sql, *values):
    return (db.execute(sql, values).fetchall() or [[None]])[0][0]


def overlap(a, b):
    """Two writers overlap, after which the database counts as one with several, and is validated by rows."""
    for _ in range(2):
        for db, sql in (a, "BEGIN IMMEDIATE"), (b, "BEGIN IMMEDIATE"), (a, "ROLLBACK"), (b, "ROLLBACK"):
            db.execute(sql)


def stats(db):
    return json.loads(db.execute("PRAGMA pagefold_stats").fetchall()[0][0])


def why(db):
    """The extension's own words for a connection's last error."""
    return db.execute("PRAGMA pagefold_error").fetchone()[0]
