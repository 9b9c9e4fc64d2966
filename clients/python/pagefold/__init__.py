"""One SQLite database, written from many machines at once.

Importing this registers Pagefold's VFS with Python's own `sqlite3`.

    db = pagefold.connect("shop")
    pagefold.transaction(db, lambda: db.execute("UPDATE stock SET n = n - 1"))
"""

import functools
import sqlite3
from collections.abc import Callable
from datetime import datetime
from typing import Any, ParamSpec, TypeVar, cast, overload
from urllib.parse import quote, urlencode

from . import _attempt, _autocommit, _cursors, _local, _locking, _spooling, _witness
from ._attempt import AlreadySavedError, is_busy, note_effects
from ._load import EXTENSION, load
from ._locking import lock_transactions, reading

__all__ = [
    "EXTENSION",
    "AlreadySavedError",
    "connect",
    "is_busy",
    "lock_transactions",
    "note_effects",
    "reading",
    "retry",
    "transaction",
    "uri",
]

_P = ParamSpec("_P")
_T = TypeVar("_T")

_PARAMETERS = ("at", "version", "staleness", "writers", "url", "token", "mode")
_ENDED = "the transaction has ended unsaved inside its function; only what that has committed by itself since then is saved"
_PARTLY_SAVED = "the function has gone on after its transaction ended unsaved, so only a part of its work is saved"

load()


def uri(name: object, **parameters: object) -> str:
    """The SQLite URI of a database. `at`, a datetime or RFC 3339 text, and `version` open the past."""
    if unknown := parameters.keys() - _PARAMETERS:
        raise TypeError(f"Pagefold takes {', '.join(_PARAMETERS)}, but not {', '.join(unknown)}")
    if "\0" in str(name):
        raise ValueError("a database's name can't have a NUL, at which SQLite would end it")
    if isinstance(at := parameters.get("at"), datetime):
        parameters["at"] = at.astimezone().isoformat()
    given = {key: value for key, value in parameters.items() if value is not None}
    if _local.FOLDER:
        return _local.uri(_local.FOLDER, str(name), given)
    return f"file:{quote(str(name), safe='')}?{urlencode({'vfs': 'pagefold', **given}, quote_via=quote)}"


def connect(name: object, **options: Any) -> sqlite3.Connection:
    """A `sqlite3.Connection` to a database.

    It takes `at`, `version`, `staleness`, `writers`, `url`, `token` and `mode`. The rest go to `sqlite3.connect`.
    """
    parameters = {key: options.pop(key) for key in _PARAMETERS if key in options}
    options.setdefault("timeout", _locking.default_timeout())
    options.setdefault("factory", _spooling.Connection)
    return cast(sqlite3.Connection, sqlite3.connect(uri(name, **parameters), uri=True, **options))


# `repeatable` gains writers side by side, where the lock has them take turns. It is off because a repeat saves wrong rows if the
# lost call has used up an input. Turn it on for a busy transaction of only database work. See journal/functions-run-once.md.
def transaction(db: sqlite3.Connection, work: Callable[[], _T], *, timeout: float = 30.0, repeatable: bool = False) -> _T:
    """Calls `work()` in a transaction on `db`, and commits. Returns what it returned.

    It waits up to `timeout` seconds for the lock, and is called once. One that is `repeatable` runs beside other writers, and is
    called again after a busy error. It must change nothing but the database, and use up none of its inputs.
    """
    # SQLAlchemy's pool gives a proxy.
    db = getattr(db, "dbapi_connection", db)
    leftovers = _cursors.Leftovers(db)

    def run(attempt: _attempt.Attempt) -> _T:
        attempt.is_bare = True
        attempt.begin(db, db.execute)
        try:
            return finish(attempt)
        finally:
            if db.in_transaction:
                db.execute("ROLLBACK")

    def finish(attempt: _attempt.Attempt) -> _T:
        witness, has_returned = _witness.of(db), False
        try:
            try:
                result, has_returned = attempt.call(work), True
            finally:
                fate = witness.fate()
                # As by `with db:`.
                if fate.has_saved:
                    attempt.note_effect()
                    # A later one's own error, if the function passes it on, says more.
                    if fate.has_lost_first or has_returned and fate.has_lost_any:
                        raise sqlite3.OperationalError(_PARTLY_SAVED)
                    attempt.has_committed = True
            if fate.has_lost_any:
                raise sqlite3.OperationalError(_ENDED if fate.may_have_saved else _attempt.ROLLED_BACK)
            if db.in_transaction:
                db.execute("COMMIT")
            return result
        except sqlite3.Error as error:
            # SQLite's own words are only "database is locked" or "disk I/O error".
            is_unexplained = _attempt.code_of(error) in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_IOERR)
            if is_unexplained and (reason := _locking.ask(db, "PRAGMA pagefold_error")):
                error.add_note(reason)
            if _attempt.is_busy(error):
                leftovers.note_loss()
            raise

    with _autocommit.taken_over(db):
        return _attempt.transact(run, timeout, repeatable)


@overload
def retry(function: Callable[_P, _T], *, timeout: float = ...) -> Callable[_P, _T]: ...
@overload
def retry(*, timeout: float = ...) -> Callable[[Callable[_P, _T]], Callable[_P, _T]]: ...
def retry(function: Callable[_P, _T] | None = None, *, timeout: float = 30.0) -> Callable[..., Any]:
    """Calls `lock_transactions`, so that the function's transactions can't lose. The function itself runs once.

    New connections wait `timeout` seconds for the lock, unless they are given a timeout of their own.
    """
    if function is None:
        return functools.partial(retry, timeout=timeout)
    _locking.lock_for("pagefold.retry", timeout)
    return function
