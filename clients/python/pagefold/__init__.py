"""One SQLite database, written from many machines at once.

Importing this registers Pagefold's VFS with Python's own `sqlite3`.

    db = pagefold.connect("shop")
    pagefold.transaction(db, lambda: db.execute("UPDATE stock SET n = n - 1"))
"""

import functools
import sqlite3
import sys
from contextlib import closing, suppress
from datetime import datetime
from urllib.parse import quote, urlencode

from ._attempt import Transaction, _text, attempts, is_busy, make_way, must_lock, note_effects, watch_commit
from ._load import EXTENSION, load

__all__ = ["EXTENSION", "connect", "is_busy", "note_effects", "retry", "transaction", "uri"]

_PARAMETERS = ("at", "version", "staleness", "writers", "url", "token", "mode")

load()


def uri(name, **parameters):
    """The SQLite URI of a database. `at`, a datetime or RFC 3339 text, and `version` open the past."""
    if unknown := parameters.keys() - _PARAMETERS:
        raise TypeError(f"Pagefold takes {', '.join(_PARAMETERS)}, but not {', '.join(unknown)}")
    if isinstance(parameters.get("at"), datetime):
        parameters["at"] = parameters["at"].astimezone().isoformat()
    given = {key: value for key, value in parameters.items() if value is not None}
    return f"file:{quote(str(name), safe='')}?{urlencode({'vfs': 'pagefold', **given}, quote_via=quote)}"


def connect(name, **options):
    """An ordinary `sqlite3.Connection` to a database.

    It takes `at`, `version`, `staleness`, `writers`, `url`, `token` and `mode`. The rest go to `sqlite3.connect`.
    """
    parameters = {key: options.pop(key) for key in _PARAMETERS if key in options}
    return sqlite3.connect(uri(name, **parameters), uri=True, **options)


def retry(function=None, *, timeout=30.0):
    """Decorates a function that is one whole transaction, to run it again while it gets busy errors.

    The function must roll back when it fails, as Django's `atomic` and SQLAlchemy's `begin` do. It is never
    repeated once it has committed, or may have.
    """
    if function is None:
        return functools.partial(retry, timeout=timeout)

    @functools.wraps(function)
    def retried(*arguments, **options):
        _watch_objects()
        for attempt in attempts(timeout):
            with attempt:
                try:
                    return function(*arguments, **options)
                except Exception as error:
                    if not is_busy(error) or not attempt.can_repeat():
                        raise

    return retried


_TOO_OLD = "pagefold.retry needs %s or later: with an earlier one, a repeat could save an object over another's row"


def _watch_objects():
    """It does not wait for our backend or dialect to be loaded, since under `pagefold run` the usual ones reach Pagefold too."""
    if "django.db.models" in sys.modules:
        if sys.modules["django"].VERSION < (3, 2):
            raise ImportError(_TOO_OLD % "Django 3.2")
        from .django import _objects  # noqa: F401
    if "sqlalchemy.orm" in sys.modules:
        if sys.modules["sqlalchemy"].__version__.startswith(("0.", "1.0.", "1.1.", "1.2.", "1.3.")):
            raise ImportError(_TOO_OLD % "SQLAlchemy 1.4")
        from . import _mapped  # noqa: F401


def transaction(db, work, *, timeout=30.0):
    """Calls `work()` in a transaction on `db` until that commits, and returns what it returned."""

    @retry(timeout=timeout)
    def attempt():
        make_way(db)
        takes_lock = must_lock(db)
        db.execute("BEGIN EXCLUSIVE" if takes_lock else "BEGIN IMMEDIATE")
        opened = Transaction(db, is_watched=False)
        if takes_lock:
            opened.note_lock()
        try:
            result = work()
            with watch_commit(db):
                db.execute("COMMIT")
            return result
        except sqlite3.Error as error:
            # SQLite's own words are only "database is locked" or "disk I/O error".
            if is_busy(error) or getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_IOERR:
                # `db` may be a pool's wrapper, or have factories of its own. A note must never replace the error.
                with suppress(Exception), closing(db.execute("PRAGMA pagefold_error")) as cursor:
                    with suppress(AttributeError):
                        cursor.row_factory = None
                    if reason := _text(cursor.fetchall()):
                        error.add_note(reason)
            raise
        finally:
            opened.end()
            if db.in_transaction:
                db.execute("ROLLBACK")

    return attempt()
