"""What has become of a function's transaction on a bare connection, which the function may have ended or let fail."""

import json
import secrets
import sqlite3
from typing import NamedTuple

from . import _locking

_NUMBER = "PRAGMA pagefold_transaction"


class Fate(NamedTuple):
    #: The function has committed something by itself.
    has_saved: bool
    #: The transaction that it was given has ended unsaved.
    has_lost_first: bool
    #: That one has, or a later one that had written.
    has_lost_any: bool
    #: What it has committed after losing its first transaction can't be seen.
    may_have_saved: bool = False


_WHOLE = Fate(has_saved=False, has_lost_first=False, has_lost_any=False)


class _OnCluster:
    def __init__(self, db: sqlite3.Connection, number: str) -> None:
        self._db, self._number = db, number
        self._before, self._changes = self._commits(), db.total_changes

    def _commits(self) -> int | None:
        """A closed connection does not say."""
        stats = _locking.ask(self._db, "PRAGMA pagefold_stats")
        return int(json.loads(stats)["commits"]) if stats else None

    def fate(self) -> Fate:
        unsaved = _locking.ask(self._db, f"{_NUMBER} = unsaved")
        has_saved = self._commits() not in (self._before, None)
        if unsaved == self._number and not (has_saved or self._may_have_written()):
            return _WHOLE
        # A commit with nothing to save has let go of what the function had read, and the open transaction may rest on that.
        if unsaved == "false" and not has_saved and self._db.in_transaction and _locking.ask(self._db, _NUMBER) != self._number:
            return Fate(has_saved=False, has_lost_first=True, has_lost_any=True)
        return Fate(has_saved, unsaved in (self._number, None), unsaved != "false")

    def _may_have_written(self) -> bool:
        """A function may roll back what has only read, unless it goes on to write by that."""
        db = self._db
        return db.in_transaction or db.total_changes != self._changes or _locking.ask(db, f"{_NUMBER} = written") != "false"


class _OnFile:
    """A savepoint lasts as long as the transaction. A number in the temporary database outlasts it only if it commits."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db, self._mark = db, secrets.randbits(31)
        self._times_undone = getattr(db, "times_undone", 0)
        sqlite3.Cursor(db).execute(f"PRAGMA temp.user_version = {self._mark}")
        sqlite3.Cursor(db).execute("SAVEPOINT pagefold_function")

    def fate(self) -> Fate:
        try:
            sqlite3.Cursor(self._db).execute("RELEASE pagefold_function")
            return _WHOLE
        except sqlite3.Error as error:
            # A write that has rows left is in the way, and will fail the commit too.
            if getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_BUSY:
                return _WHOLE
        is_saved = str(_locking.ask(self._db, "PRAGMA temp.user_version")) == str(self._mark)
        has_lost_later = getattr(self._db, "times_undone", 0) != self._times_undone
        return Fate(is_saved, not is_saved, not is_saved or has_lost_later, may_have_saved=True)


def of(db: sqlite3.Connection) -> _OnCluster | _OnFile:
    """Comes just after the transaction has begun."""
    number = _locking.ask(db, f"{_NUMBER} = watch")
    return _OnCluster(db, number) if number else _OnFile(db)
