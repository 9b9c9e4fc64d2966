"""Loading the extension into whichever SQLite this Python uses."""

import _sqlite3
import ctypes
import sqlite3
from contextlib import closing
from pathlib import Path

#: The path of libpagefold.so, for other bindings such as apsw.
EXTENSION = str(Path(__file__).with_name("libpagefold.so"))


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
