"""Python 3.12's `autocommit`. With `True` the driver's `commit()` and `rollback()` do nothing, and with `False` it keeps a
transaction of its own open at all times. The rest of the package knows only the older mode, which goes by `isolation_level`.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

_OLDER_MODE = -1


def mode(db: object) -> bool | None:
    """The connection's `autocommit`, or None in the older mode."""
    value = getattr(db, "autocommit", None)
    return value if isinstance(value, bool) else None


def commit(db: sqlite3.Connection) -> None:
    if mode(db) and db.in_transaction:
        sqlite3.Cursor(db).execute("COMMIT")
    db.commit()


def rollback(db: sqlite3.Connection) -> None:
    if mode(db) and db.in_transaction:
        sqlite3.Cursor(db).execute("ROLLBACK")
    db.rollback()


def refuse_in_django(db: object) -> None:
    if mode(db) is not None:
        raise sqlite3.ProgrammingError("Django can't commit with the driver's `autocommit`; use its own AUTOCOMMIT setting")


def take_over(db: Any, *, begins: bool = True) -> None:
    """Leaves it to us to begin the transactions of a connection with `autocommit=False`, or none. It commits the open one."""
    if mode(db) is False:
        db.autocommit = True
        db.autocommit = _OLDER_MODE
        db.isolation_level = (db.isolation_level or "") if begins else None


@contextmanager
def taken_over(db: Any) -> Iterator[None]:
    """The same for a while. The driver's transaction must be unused."""
    if mode(db) is not False:
        yield
        return
    _check_unused(db)
    take_over(db)
    try:
        yield
    finally:
        db.autocommit = False


def _check_unused(db: sqlite3.Connection) -> None:
    """Python lacks `sqlite3_txn_state`. But SQLite refuses a checkpoint in a transaction that has read or written."""
    try:
        with closing(sqlite3.Cursor(db)) as cursor:
            cursor.execute("PRAGMA wal_checkpoint")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_LOCKED:
            raise
        raise sqlite3.ProgrammingError("with autocommit=False, commit or roll back the connection's work first") from None
