"""Loading the extension into whichever SQLite this Python uses."""

import _sqlite3
import ctypes
import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

#: The path of libpagefold.so, for other bindings such as apsw.
EXTENSION = str(Path(__file__).with_name("libpagefold.so"))

# Each copy of the extension in this process. Under `pagefold run` another comes first, and then serves our connections.
_copies = []


def set_reporting(is_reporting):
    """Says whether we report what this thread commits from now on, and returns what was said before."""
    return any([copy.pagefold_set_reporting(ctypes.c_bool(is_reporting)) for copy in _copies])


def note_request(begins):
    """Says that this thread begins to serve a request, or has ended one."""
    for copy in _copies:
        copy.pagefold_note_request(ctypes.c_bool(begins))


def unreported_commits(outside_requests):
    """How many other commits the process has made outside any request, or else how many this thread has made."""
    return sum(copy.pagefold_unreported_commits(ctypes.c_bool(outside_requests)) for copy in _copies)


def is_current():
    """An extension of an earlier release counts no commits, and can't give up a transaction's lock."""
    return bool(_copies)


def load():
    with closing(sqlite3.connect(":memory:")) as db:
        if hasattr(db, "enable_load_extension"):
            db.enable_load_extension(True)
            db.load_extension(EXTENSION)
        else:
            load_behind_pythons_back()
    copies = [ctypes.PyDLL(path) for path in _loaded_paths()]
    if all(hasattr(copy, "pagefold_note_request") for copy in copies):
        for copy in copies:
            copy.pagefold_set_reporting.restype = ctypes.c_bool
            copy.pagefold_unreported_commits.restype = ctypes.c_uint64
        _copies[:] = copies


def _loaded_paths():
    paths = {os.path.realpath(EXTENSION)}
    with suppress(OSError), open("/proc/self/maps", errors="surrogateescape") as maps:
        paths.update(line.split(maxsplit=5)[5][:-1] for line in maps if line.endswith("/libpagefold.so\n"))
    return paths


def load_behind_pythons_back():
    """Many Pythons are built without `enable_load_extension`, although their SQLite has it."""
    sqlite = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    entry = ctypes.CDLL(EXTENSION).sqlite3_pagefold_auto_init
    sqlite.sqlite3_auto_extension(entry)
    try:
        sqlite3.connect(":memory:").close()
    finally:
        sqlite.sqlite3_cancel_auto_extension(entry)
