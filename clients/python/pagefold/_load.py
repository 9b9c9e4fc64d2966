"""Loading the extension into whichever SQLite this Python uses."""

import _sqlite3
import ctypes
import sqlite3
from contextlib import closing
from pathlib import Path

#: The path of libpagefold.so, for other bindings such as apsw.
EXTENSION = str(Path(__file__).with_name("libpagefold.so"))

_library = ctypes.PyDLL(EXTENSION)
#: Says whether we report what this thread commits from now on, and returns what was said before.
set_reporting = _library.pagefold_set_reporting
set_reporting.argtypes, set_reporting.restype = [ctypes.c_bool], ctypes.c_bool
#: How many other commits the process has made, or with `False` this thread.
unreported_commits = _library.pagefold_unreported_commits
unreported_commits.argtypes, unreported_commits.restype = [ctypes.c_bool], ctypes.c_uint64


def load():
    with closing(sqlite3.connect(":memory:")) as db:
        if hasattr(db, "enable_load_extension"):
            db.enable_load_extension(True)
            db.load_extension(EXTENSION)
        else:
            load_behind_pythons_back()


def load_behind_pythons_back():
    """Many Pythons are built without `enable_load_extension`, although their SQLite has it."""
    sqlite = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    entry = ctypes.CDLL(EXTENSION).sqlite3_pagefold_auto_init
    sqlite.sqlite3_auto_extension(entry)
    try:
        sqlite3.connect(":memory:").close()
    finally:
        sqlite.sqlite3_cancel_auto_extension(entry)
