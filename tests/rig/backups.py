"""For scripts about backups and dates. Commands and connections go to the server that was last started, or given to `use`."""

import contextlib
import glob
import os
import sqlite3

from . import etcd as members
from .connections import connect, load_extension
from .processes import call
from .programs import extension, free_port, pf, serve_at, tell
from .script import TMP, succeeded

_TABLE = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, text, filling)"

load_extension()


def server(folder, *more, bin=None, port=None, **env):
    """Starts a server with a data folder of its own, and points PAGEFOLD_URL at it."""
    return serve_at(port or free_port(), *more, data=f"{TMP}/{folder}", bin=bin, env=dict(os.environ, **env))


def etcd(folder):
    """Starts an etcd group of one member, and waits for it. Its address is in `url`."""
    return members.until_healthy(members.etcd(folder, None, "--max-txn-ops=4096", "--max-request-bytes=33554432"))


def must(*words, **options):
    return succeeded(pf(*words, **options))


def show(*words, **options):
    """Runs a command, and prints it with its outcome."""
    return tell(pf(*words, **options))


def run(name, *statements):
    """Returns the version that the statements leave."""
    db = connect(name)
    for sql in statements:
        db.execute(sql).fetchall()
    version = int(db.execute("PRAGMA pagefold_version").fetchone()[0])
    db.close()
    return version


def add_rows(name, count, text="row", size=200):
    """Makes one commit for each row, and returns the last version."""
    insert = f"INSERT INTO t VALUES (NULL, '{text}', randomblob({size}))"
    return run(name, _TABLE, *[insert] * count)


def ask(name, sql="SELECT count(*) FROM t", extra=""):
    """One value, or the error in words. It creates no database."""
    try:
        with contextlib.closing(connect(name, "&mode=ro" + extra)) as db:
            return db.execute(sql).fetchone()[0]
    except sqlite3.Error as error:
        return f"error: {error}"


def packs(folder):
    """The packs under a pack store or a backup, oldest first."""
    return sorted(glob.glob(folder + "/*/*/*.pack"), key=os.path.getmtime)


def add_rows_by(library, name, count):
    """As `add_rows`, for a writer that goes by a library of `wrong_clock` too."""
    shell = ["sqlite3", "-bail", ":memory:", ".load " + extension(), f".open file:{name}?vfs=pagefold"]
    succeeded(call([*shell, _TABLE, *["INSERT INTO t VALUES (NULL, 'row', '')"] * count], LD_PRELOAD=library))
