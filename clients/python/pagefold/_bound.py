"""Keeping one database that does not serve from taking all of an application's threads, since `transaction` retries for long."""

import sqlite3
import time

from . import _locking

# So many calls may wait for a database at which no transaction of this process has begun for so many seconds.
_MOST_WAITING, _STALLED_AFTER = 8, 3.0

# By database: the calls that wait to begin, oldest first, and when one last began a transaction or came when there was none.
# Each change is one operation on a dictionary or a list. A lock could be left held by a fork.
_calls: dict[str, list["Call"]] = {}
_progress: dict[str, float] = {}
# Those that have since refused one for more than other writers.
_hindered: set[str] = set()


class Call:
    """One call of `transaction`, over all of its attempts."""

    def __init__(self, timeout: float) -> None:
        self.deadline = time.monotonic() + timeout
        #: For how long the next attempt may wait inside SQLite, if that stops a greenlet which has a lock.
        self.brief_wait_ms = 20
        self._database: str | None = None
        #: Its busy error is meant to free the thread, so it is not repeated.
        self.is_turned_away = False
        #: It uses a second connection to its database, to whose writes its lock must give way.
        self.looks_beside = False

    def enter(self, db: sqlite3.Connection, is_repeatable: bool) -> None:
        """Comes before each attempt begins. It is busy at once if enough others are waiting."""
        if self._database is None:
            self._database = _locking.ask(db, "PRAGMA pagefold_database") or ""
            if not _calls.get(self._database):
                _progress[self._database] = time.monotonic()
            _calls.setdefault(self._database, []).append(self)
        is_stalled = time.monotonic() > _progress[self._database] + _STALLED_AFTER
        # The line for the lock may well be that long.
        is_stalled &= is_repeatable or self._database in _hindered
        # A process with one database has nothing better for its threads to do.
        if is_stalled and len(_progress) > 1 and self not in _calls[self._database][:_MOST_WAITING]:
            self.is_turned_away = True
            raise _locking.busy(f"no transaction has begun there for seconds, and {_MOST_WAITING} threads are waiting already")

    def note_progress(self) -> None:
        if self._database is not None:
            _progress[self._database] = time.monotonic()
            _hindered.discard(self._database)
        self.leave()

    def note_refusal(self, db: sqlite3.Connection) -> None:
        """Comes when an attempt has failed to begin. The extension turns threads away too, as from an overloaded server."""
        hindrance = _locking.ask(db, "PRAGMA pagefold_hindrance")
        self.is_turned_away |= hindrance == "crowded"
        if self._database is not None:
            (_hindered.add if hindrance else _hindered.discard)(self._database)

    def leave(self) -> None:
        if self._database is not None:
            _calls[self._database].remove(self)
        self._database = None
