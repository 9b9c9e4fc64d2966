"""A session may have several binds. It begins on each as it comes to it, and commits them one by one, in any order."""

import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from sqlalchemy import Connection, event
from sqlalchemy.exc import InvalidRequestError
from sqlalchemy.orm import Session, SessionTransaction

from . import _attempt, _locking
from ._dialect import name_transaction, unwrap

_PARTLY_SAVED = "the session has committed on one bind and failed on another, so only a part of the function's work is saved"


@contextmanager
def following_binds(session: Session, attempt: _attempt.Attempt) -> Iterator[None]:
    """Has a function with the lock take that of its other databases too, and tells truly what a failed commit has saved."""
    begun: set[Connection] = set()
    # Those to the function's own database.
    alike: set[Connection] = set()
    writers: set[Connection] = set()
    committing: list[Connection] = []
    is_rolled_back = False

    def listen(target: object, name: str, listener: Callable[..., None]) -> None:
        event.listen(target, name, listener)
        listeners.callback(event.remove, target, name, listener)

    def note_statement(connection: Connection, _: object, sql: str, *__: object) -> None:
        if connection in writers or not _locking.is_write(sql):
            return
        if connection in alike and writers & alike:
            raise InvalidRequestError("a transaction's function can't write one database through two binds; give both one engine")
        writers.add(connection)

    def note_begin(_: Session, __: SessionTransaction, connection: Connection) -> None:
        if connection in begun:
            return
        begun.add(connection)
        listen(connection, "before_cursor_execute", note_statement)
        listen(connection, "commit", lambda it: committing.append(it))
        db = unwrap(connection.connection)
        if len(begun) == 1:
            alike.add(connection)
        elif attempt.db is not None and isinstance(db, sqlite3.Connection):
            if _locking.share_database(attempt.db, db):
                alike.add(connection)
                name_transaction(db, "concurrent")
            elif attempt.has_lock:
                name_transaction(db, "locked")

    def note_rollback(_: Session, transaction: Any) -> None:
        nonlocal is_rolled_back
        is_rolled_back |= transaction.parent is None

    with ExitStack() as listeners:
        listen(session, "after_begin", note_begin)
        listen(session, "after_soft_rollback", note_rollback)
        try:
            yield
        except Exception as error:
            if is_rolled_back and len(committing) > 1:
                # The last of those commits has failed.
                attempt.has_committed = False
                if writers.intersection(committing[:-1]):
                    attempt.note_effect()
                    raise sqlite3.OperationalError(_PARTLY_SAVED) from error
            raise
