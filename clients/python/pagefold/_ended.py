"""SQLite rolls a whole transaction back if the program interrupts a write. The program may catch that error, and go on.

Its later writes would be saved without the earlier ones, and `commit()` would succeed. So these keep such a transaction open in
name until the program ends it, and save nothing meanwhile. The extension does the same for the failures that are its own.
"""

import re
import sqlite3
from collections.abc import Callable
from typing import Any, Literal, Self, TypeVar

from . import _attempt, _locking

_T = TypeVar("_T")

_VERB = re.compile(_locking.COMMENTS + r"(\w+)")
_TO_SAVEPOINT = re.compile(r"\bTO\b", re.IGNORECASE)


class Connection(_attempt.Connection):
    #: How many of its transactions an error or the program has rolled back.
    times_undone = 0
    _ended_by: sqlite3.Error | None = None
    #: The program has been told that its commit has failed, or has begun by a savepoint and will send no `ROLLBACK`.
    _is_exempt = False

    @property
    def in_transaction(self) -> bool:
        return self._ended_by is not None or super().in_transaction

    def watch(self, step: Callable[..., _T], *arguments: Any) -> _T:
        was_open = super().in_transaction
        try:
            return step(*arguments)
        except sqlite3.Error as error:
            self.times_undone += was_open and not super().in_transaction
            is_interruption = _attempt.code_of(error) == sqlite3.SQLITE_INTERRUPT
            if is_interruption and was_open and not (self._is_exempt or self.in_transaction):
                self._ended_by = error
            raise

    def admit(self, sql: str) -> str:
        """Comes before a statement, and returns what to send in its place."""
        verb = found[1].upper() if (found := _VERB.match(sql)) else ""
        is_outside = not super().in_transaction
        if is_outside:
            self._is_exempt = verb == "SAVEPOINT"
        if verb in ("COMMIT", "END"):
            self.before_commit()
        if not self._ended_by:
            return sql
        if verb == "BEGIN" and is_outside or verb == "ROLLBACK" and not _TO_SAVEPOINT.search(sql):
            self._ended_by = None
            return "" if verb == "ROLLBACK" and is_outside else sql
        # The driver begins a transaction for these, whose commit will fail. So a program that never rolls back gets over it.
        is_begun = verb in ("INSERT", "UPDATE", "DELETE", "REPLACE") and self.isolation_level is not None
        is_begun &= getattr(self, "autocommit", -1) == -1
        if is_outside and not is_begun and (verb == "SAVEPOINT" or _locking.is_write(sql)):
            raise _attempt.ended_by(self._ended_by)
        return sql

    def before_commit(self) -> None:
        _attempt.before_commit(self)
        self._is_exempt = True
        if error := self._ended_by:
            self.rollback()
            raise _attempt.ended_by(error)

    def commit(self) -> None:
        self.before_commit()
        super().commit()
        self._is_exempt &= not self._is_always_open()

    def rollback(self) -> None:
        self._before_rollback()
        super().rollback()

    def _is_always_open(self) -> bool:
        """Whether the driver begins each transaction as it ends the last, as it can from Python 3.12."""
        return getattr(self, "autocommit", None) is False

    def _before_rollback(self) -> None:
        self.times_undone += super().in_transaction
        self._ended_by = None
        if self._is_always_open():
            self._is_exempt = False
            if not super().in_transaction:
                # The driver's `ROLLBACK` would fail, and it would begin no other.
                sqlite3.Cursor(self).execute("BEGIN")

    def __exit__(self, kind: Any, error: Any, traceback: Any, /) -> Literal[False]:
        if kind is None:
            self.before_commit()
        else:
            self._before_rollback()
        try:
            return super().__exit__(kind, error, traceback)
        finally:
            self._is_exempt &= not (self._is_always_open() and super().in_transaction)


class Cursor(sqlite3.Cursor):
    connection: Connection

    def execute(self, sql: str, parameters: Any = (), /) -> Self:
        text = self.connection.admit(sql)
        return self.connection.watch(super().execute, text, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Self:
        return self.connection.watch(super().executemany, self.connection.admit(sql), parameters)

    def executescript(self, script: str, /) -> sqlite3.Cursor:
        """The driver commits first."""
        self.connection.before_commit()
        super().executescript(script)
        self.connection._is_exempt = False
        return self

    def __next__(self) -> Any:
        return self.connection.watch(super().__next__)

    def fetchone(self) -> Any:
        return self.connection.watch(super().fetchone)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return self.connection.watch(super().fetchmany, self.arraysize if size is None else size)

    def fetchall(self) -> list[Any]:
        return self.connection.watch(super().fetchall)
