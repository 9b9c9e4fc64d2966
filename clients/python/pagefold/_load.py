"""Loading the extension into whichever SQLite this Python uses, and calling it."""

import _sqlite3
import ctypes
import functools
import os
import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from . import _local

#: The path of libpagefold.so, for other bindings such as apsw.
EXTENSION = str(Path(__file__).with_name("libpagefold.so"))
#: Among the answers of `take_reads`, it stands for all.
ANY_DATABASE = "f" * 16


_MISSING = (
    "this copy of pagefold has no extension, which needs Linux with glibc. To develop on local files, set PAGEFOLD_LOCAL to a "
    "folder. To reach a cluster from here, use `pagefold gateway` with a libSQL client"
)


def load() -> None:
    if _local.FOLDER:
        return
    if not os.path.exists(EXTENSION):
        raise ImportError(_MISSING)
    with closing(sqlite3.connect(":memory:")) as db:
        if hasattr(db, "enable_load_extension"):
            db.enable_load_extension(True)
            db.load_extension(EXTENSION)
        else:
            _load_behind_pythons_back()


def _load_behind_pythons_back() -> None:
    """Many Pythons are built without `enable_load_extension`, although their SQLite has it."""
    sqlite = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    entry = ctypes.CDLL(EXTENSION).sqlite3_pagefold_auto_init
    sqlite.sqlite3_auto_extension(entry)
    try:
        sqlite3.connect(":memory:").close()
    finally:
        sqlite.sqlite3_cancel_auto_extension(entry)


@functools.cache
def _in_each_copy(name: str) -> list[Callable[..., int]]:
    """Under `pagefold run` another copy of the extension comes first, and then serves our connections."""
    if _local.FOLDER:
        return []
    paths = {os.path.realpath(EXTENSION)}
    with suppress(OSError), open("/proc/self/maps", errors="surrogateescape") as maps:
        paths.update(line.split(maxsplit=5)[5][:-1] for line in maps if line.endswith("/libpagefold.so\n"))
    try:
        return [getattr(ctypes.PyDLL(path), name) for path in paths]
    except AttributeError as error:
        raise RuntimeError(f"this process has a libpagefold.so that is older than the package; upgrade it: {error}") from None


def lock_unnamed_transactions() -> None:
    for function in _in_each_copy("sqlite3_pagefold_lock_init"):
        function(None, None, None)


def work_for(offers: list[int]) -> None:
    """Has the locks of these offers, or of the last four, give way to this thread. An older copy of the extension makes none."""
    with suppress(RuntimeError):
        for function in _in_each_copy("pagefold_work_for"):
            function(*map(ctypes.c_uint64, [0, 0, 0, 0, *offers][-4:]))


def take_reads() -> set[str]:
    """The databases of which this thread has taken a snapshot since it last asked. An older copy of the extension names none."""
    ids: set[int] = set()
    for function in _read_takers():
        ids.update(iter(function, 0))
    return {f"{it:016x}" for it in ids}


@functools.cache
def _read_takers() -> list[Any]:
    with suppress(RuntimeError):
        functions: list[Any] = _in_each_copy("pagefold_take_read")
        for function in functions:
            function.restype = ctypes.c_uint64
        return functions
    return []


def take_commits() -> int:
    """How often this thread has saved something, or may have, since it last asked."""
    return sum(function() for function in _in_each_copy("pagefold_take_commits"))
