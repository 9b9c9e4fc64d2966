#!/usr/bin/python3
"""`drop --forever` deletes the copies of a database's packs from its owner's disk, but leaves the file of its current pages.

Cause: `destroy` (history/src/sweep.rs) only let the file be closed, which keeps it for five minutes of a server's running.
"""

import contextlib
from pathlib import Path

from rig.connections import SERIES
from rig.lone import elsewhere
from rig.processes import has_open
from rig.programs import pf, serve
from rig.script import TMP, need, succeeded, verdict, wait_for

CACHE, SECRET = Path(TMP, "data/cache"), b"SECRET" + b"x" * 500


def run(*statements):
    need(isinstance(answer := elsewhere("shop", *statements), list), answer)


def has_secret():
    return has_open(server, CACHE, SECRET)


def is_in_folder():
    for file in CACHE.rglob("*"):
        with contextlib.suppress(OSError):
            if file.is_file() and SECRET in file.read_bytes():
                return True
    return False


def read_all():
    run("SELECT sum((SELECT length(v) FROM t WHERE rowid = 1 + abs(random() + u.rowid * 0) % 3000)) FROM t u")
    return has_secret()


server = serve("--cache", "1MB", "--disk-cache", "1GB")
run("CREATE TABLE t(v)", SERIES % 3000 + "INSERT INTO t SELECT printf('SECRET%.*c', 2000, 'x') FROM q")
succeeded(pf("gc", "shop"))
need(wait_for(read_all, 200), "the database got no file of its current pages")
succeeded(pf("drop", "shop", "--forever", "--yes"))
verdict(not wait_for(lambda: not has_secret() and not is_in_folder(), 60), "rows in the cache after a drop for good")
