"""Calling a function that is one transaction. It runs once, under the lock, unless its author has declared it repeatable.

Nothing can tell what a lost call has used up. See journal/functions-run-once.md.
"""

import random
import re
import secrets
import sqlite3
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import CoroutineType, GeneratorType
from typing import Any, TypeVar

from . import _bound, _locking, _threads
from ._load import ANY_DATABASE, take_commits, take_reads

T = TypeVar("T")

_LONGEST_PAUSE = 0.1
# The lock then gives way to the function's own writes on other connections.
_OFFER = "PRAGMA pagefold_offer_lock"

ROLLED_BACK = "the transaction has ended inside its function, as when a caught error has rolled it back, and nothing is saved"

_READS_ROWS = re.compile(_locking.COMMENTS + r"(\(\s*)*(SELECT|WITH)\b.*\bFROM\b", re.IGNORECASE | re.DOTALL)
_OLDER_SNAPSHOT = "this connection reads an older snapshot than the transaction's function; end its transaction or query first"
_UNGUARDED = "the function has read its database on a second connection and lacks the lock, so its own writes are not saved"

# The attempts that the running code is part of, from the outside in.
_lineage: ContextVar[tuple["Attempt", ...]] = ContextVar("pagefold_attempts", default=())

# Greenlets share a thread, and so its count of commits.
_under_way: set["Attempt"] = set()


class _NeedsLock(BaseException):
    """Unwinds an attempt, past the program's `except Exception`."""


class AlreadySavedError(sqlite3.OperationalError):
    """The transaction is saved, and a statement after its commit has failed. That one's error is the cause."""


class Connection(sqlite3.Connection):
    def __init__(self, database: str, *arguments: Any, **options: Any) -> None:
        super().__init__(database, *arguments, **options)
        #: What it reads is meant to be old, and never changes.
        self.opens_past = bool(re.search(r"[?&](at|version)=", str(database)))


class Attempt:
    """One call of the function."""

    def __init__(self, has_lock: bool = False, whole: _bound.Call | None = None, is_repeatable: bool = False) -> None:
        #: Marks the objects that it makes. A copy of one may come from another process.
        self.id = secrets.randbits(64)
        self.has_lock, self.needs_lock = has_lock, False
        self.db: sqlite3.Connection | None = None
        #: It is on a bare connection, so no ORM refuses its older objects.
        self.is_bare = False
        self._whole = whole or _bound.Call(0)
        self.is_repeatable, self._offers_lock = is_repeatable, not is_repeatable or self._whole.looks_beside
        self.was_called = self.has_committed = self._is_calling = False
        self.helpers = _threads.Helpers()
        self._has_effects = self._is_over = False
        self._thread = threading.get_native_id()
        self._usual_wait_ms = self._changes = 0
        self._has_read_beside = False
        self._header: list[str | None] = []

    def begin_statement(self, db: sqlite3.Connection) -> str:
        """What begins its transaction on `db`."""
        self.db = db
        self._whole.enter(db, self.is_repeatable)
        _locking.wait_for_greenlets(db, self._whole.deadline)
        _locking.make_way(db)
        if not self.has_lock and _locking.has_greenlet_a_lock():
            # Only the wait for a lock can be cut short, and not that of a commit.
            self.has_lock = self._offers_lock = True
        _locking.note_holder(db, has_lock=self.has_lock)
        if self.has_lock:
            _locking.wait_for_lockless_greenlets(self._whole.deadline)
        if _locking.has_greenlet_a_lock() and time.monotonic() < self._whole.deadline:
            # Another process may be waiting for that one, and have this one.
            self._usual_wait_ms = int(_locking.ask(db, "PRAGMA busy_timeout") or 0)
            _locking.ask(db, f"PRAGMA busy_timeout = {min(self._whole.brief_wait_ms, self._usual_wait_ms)}")
            self._whole.brief_wait_ms *= 2
        if self._offers_lock:
            return "BEGIN IMMEDIATE TRANSACTION locked"
        return "BEGIN EXCLUSIVE" if self.has_lock else "BEGIN IMMEDIATE TRANSACTION concurrent"

    @contextmanager
    def beginning(self) -> Iterator[None]:
        """Surrounds that statement. Afterwards the connection may be back in its pool."""
        try:
            yield
        except Exception:
            if self.db is not None:
                self._whole.note_refusal(self.db)
            raise
        finally:
            if self.db is not None and self._usual_wait_ms:
                _locking.ask(self.db, f"PRAGMA busy_timeout = {self._usual_wait_ms}")

    def begin(self, db: sqlite3.Connection, execute: Callable[[str], T]) -> T:
        """Runs that statement. A signal's exception comes as the wait ends, and so with the lock, which is given back."""
        was_idle = False
        try:
            with self.beginning():
                statement, was_idle = self.begin_statement(db), not db.in_transaction
                return execute(statement)
        except BaseException as error:
            # If SQLite has refused the statement, then an open transaction is another thread's.
            if was_idle and not code_of(error) and db.in_transaction:
                db.execute("ROLLBACK")
            raise

    def call(self, work: Callable[[], T]) -> T:
        """Calls the function. The commit must come next."""
        self._whole.note_progress()
        self.was_called = True
        self._has_effects |= not self.is_repeatable
        self._changes = getattr(self.db, "total_changes", 0)
        self.helpers.connection = self.db
        if self.db is not None and self._offers_lock:
            self.helpers.offer = int(_locking.ask(self.db, _OFFER) or 0)
            self.helpers.database = _locking.ask(self.db, "PRAGMA pagefold_database")
            self.helpers.version, self._header = _version(self.db), _header(self.db)
        # Its own snapshot has been taken by now.
        _count_reads()
        self._is_calling = True
        try:
            result = work()
        finally:
            _count_reads()
            self._is_calling = False
        if isinstance(result, CoroutineType | GeneratorType):
            result.close()
            raise TypeError("a transaction's function must do its work before it returns, so it can't be async or a generator")
        if self.needs_lock:
            raise _NeedsLock
        before_commit(self.db)
        _count_commits()
        return result

    def is_beside(self, db: sqlite3.Connection) -> bool:
        """Whether the function is under way, and that is a second connection to the present of its database."""
        if not self._is_calling or self.has_committed or self.db is None or self.db is db or getattr(db, "opens_past", False):
            return False
        return _locking.share_database(self.db, db)

    def note_other_reads(self) -> None:
        """Without the lock, nothing guards what its threads, or connections that are not ours, have read."""
        if self.db is None or self.has_lock or not (self.helpers.have_read or self.helpers.have_seen):
            return
        if not (database := _locking.ask(self.db, "PRAGMA pagefold_database")):
            return
        self._whole.looks_beside |= not self.helpers.have_seen.isdisjoint((database, ANY_DATABASE))
        if database in self.helpers.have_read:
            self._whole.looks_beside = True
            # One that only logs, and that nobody waits for, must not fail a function that can't begin again.
            self._has_read_beside |= self.helpers.was_awaited

    def check_guarded(self) -> None:
        """A commit is not validated against what a second connection has read. Only the lock keeps that true."""
        if self.db is None or not self._has_read_beside:
            return
        if self.db.total_changes == self._changes and (not self._header or _header(self.db) == self._header):
            return
        # A connection learns that its lock has given way as its next statement starts. That is busy if a fault has taken it.
        sqlite3.Cursor(self.db).execute("SELECT 1").close()
        if not (self.has_lock and _locking.ask(self.db, _OFFER)):
            # Beside a cursor that statement does not fail for an end which the function has caught.
            may_repeat = self.can_repeat() and not (self.has_lock and _locking.was_ended(self.db))
            raise _locking.busy(_UNGUARDED) if may_repeat else sqlite3.OperationalError(_UNGUARDED)
        if not self.helpers.offer:
            _locking.ask(self.db, f"{_OFFER} = off")

    def end(self) -> None:
        """It has committed, so whatever follows is no part of it."""
        self.has_committed = self._has_effects = self._is_over = True

    def note_effect(self) -> None:
        self._has_effects = True

    def can_repeat(self) -> bool:
        return not self._has_effects and self.helpers.have_saved_nothing()

    @contextmanager
    def running(self) -> Iterator[None]:
        _count_commits()
        token = _lineage.set((*_attempts(), self))
        _under_way.add(self)
        try:
            yield
            # That was its own commit, which concerns only the attempts round it.
            if take_commits():
                _note_saved(_attempts())
        finally:
            _count_commits()
            self._is_over = True
            _under_way.discard(self)
            _lineage.reset(token)
            if self.db is not None:
                _locking.forget(self.db)


def _attempts() -> list[Attempt]:
    return [it for it in _lineage.get() if not it._is_over]


def _helpers() -> list[_threads.Helpers]:
    return [it.helpers for it in _attempts()]


def current() -> Attempt | None:
    return next(reversed(_attempts()), None)


def _count_commits() -> None:
    """Keeps each attempt that may have saved something on another connection from being repeated."""
    _count_reads()
    if take_commits():
        thread = threading.get_native_id()
        _note_saved([*_attempts(), *(it for it in _under_way.copy() if it._thread == thread)])


def _count_reads() -> None:
    if databases := take_reads():
        thread = threading.get_native_id()
        calling = [it.helpers for it in _under_way.copy() if it._thread == thread and it._is_calling]
        for helpers in (*calling, *_threads.joined()):
            helpers.have_seen |= databases


def _note_saved(attempts: list[Attempt]) -> None:
    _threads.note_saved()
    for attempt in attempts:
        attempt.note_effect()


def is_busy(error: BaseException | None) -> bool:
    """Whether nothing was saved and trying again may work, even if a framework has wrapped the error."""
    return code_of(error) == sqlite3.SQLITE_BUSY


def code_of(error: BaseException | None) -> int:
    """SQLite's primary code for an error, or 0."""
    while error is not None and not isinstance(error, sqlite3.Error):
        error = error.__cause__
    return int(getattr(error, "sqlite_errorcode", 0)) & 0xFF


def ended_by(cause: BaseException) -> sqlite3.OperationalError:
    """The error for going on in a transaction that another has rolled back. The rest would be saved without what came before."""
    error = sqlite3.OperationalError(f"an earlier error has rolled the whole transaction back, and nothing is saved: {cause}")
    error.__cause__ = cause
    if is_busy(cause):
        error.sqlite_errorcode, error.sqlite_errorname = sqlite3.SQLITE_BUSY, "SQLITE_BUSY"
    return error


def note_effects() -> None:
    """Comes before an effect outside the database, such as sending mail.

    In a repeatable function it does not return: the function begins again under the lock, and is then called no more.
    Any other function keeps its lock from then on, and so does a SQLAlchemy session that has only read.
    """
    _locking.keep_locks()
    attempts = _attempts()
    _lock(attempts)
    for attempt in attempts:
        attempt.note_effect()
        if attempt.db is not None and attempt.helpers.offer:
            _locking.ask(attempt.db, f"{_OFFER} = off")
            attempt.helpers.offer = 0


def _lock(attempts: list[Attempt]) -> None:
    if attempts:
        _count_commits()
    for attempt in attempts:
        if attempt.needs_lock or not attempt.has_lock and attempt.can_repeat():
            attempt.needs_lock = True
            raise _NeedsLock


def note_use(db: sqlite3.Connection, *, may_unwind: bool = True) -> None:
    """Comes before a statement. A function's commit is not validated against what a second connection to its database reads.

    So it begins again under the lock: at once if it `may_unwind`, and otherwise before its commit.
    """
    for attempt in _attempts():
        if not (attempt.has_lock or attempt._whole.looks_beside) and attempt.is_beside(db):
            attempt._whole.looks_beside = True
            if may_unwind:
                _lock([attempt])


def check_read(db: sqlite3.Connection, sql: str) -> None:
    """Comes between a statement and its rows. The lock guards those of a second connection only if they are up to date."""
    for attempt in _attempts():
        if attempt.db is not None and attempt.db is not db and _READS_ROWS.match(sql) and attempt.is_beside(db):
            attempt._has_read_beside, attempt._header = True, attempt._header or _header(db)
            if attempt.has_lock and _version(db) < _version(attempt.db):
                raise sqlite3.ProgrammingError(_OLDER_SNAPSHOT)
    # A pool's thread may keep a session from one job to the next.
    for helpers in _threads.joined():
        if helpers.connection is db or getattr(db, "opens_past", False) or not _READS_ROWS.match(sql):
            continue
        helpers.have_read.add(database := _locking.ask(db, "PRAGMA pagefold_database"))
        if helpers.version and helpers.database == database and _version(db) < helpers.version:
            raise sqlite3.ProgrammingError(_OLDER_SNAPSHOT)


def _header(db: sqlite3.Connection) -> list[str | None]:
    """What a write can change without changing a row."""
    return [_locking.ask(db, f"PRAGMA {it}") for it in ("schema_version", "user_version", "application_id")]


def _version(db: sqlite3.Connection) -> int:
    return int(_locking.ask(db, "PRAGMA pagefold_version") or 0)


def before_commit(db: sqlite3.Connection | None) -> None:
    own = [it for it in _attempts() if it.db is db and not it.has_committed]
    for attempt in own:
        # The function may be committing by itself.
        _count_reads()
        attempt.note_other_reads()
    _lock([it for it in own if it._whole.looks_beside])
    for attempt in own:
        attempt.check_guarded()


def check_open(db: sqlite3.Connection) -> None:
    """A function may have caught the error that ended its transaction. What it did next would be saved without the rest."""
    if any(it.db is db and it._is_calling and not (it.is_bare or it.has_committed or db.in_transaction) for it in _attempts()):
        raise sqlite3.OperationalError(ROLLED_BACK)


def note_commit(db: sqlite3.Connection) -> None:
    for attempt in _attempts():
        attempt.has_committed |= attempt.db is db and attempt.was_called


def prepare(db: sqlite3.Connection, sql: str, *, may_save_objects: bool = False) -> str:
    """Comes before each statement of a framework's. A write on another connection is an effect, since no rollback undoes it."""
    attempts = _attempts()
    check_open(db)
    if attempts and all(it.db is not db or it.is_bare and may_save_objects for it in attempts) and _locking.is_write(sql):
        _lock(attempts)
    return _locking.prepare(db, sql)


def transact(run: Callable[[Attempt], T], timeout: float, is_repeatable: bool) -> T:
    """Calls `run`, which makes one whole transaction, until that commits or can't be repeated, or `timeout` seconds are over."""
    _lock(_attempts())
    _threads.follow(_helpers, _count_commits)
    whole = _bound.Call(timeout)
    try:
        return _repeat(run, whole, is_repeatable)
    finally:
        whole.leave()


def _repeat(run: Callable[[Attempt], T], whole: _bound.Call, is_repeatable: bool) -> T:
    longest_pause, has_lock = 0.0, not is_repeatable
    while True:
        attempt = Attempt(has_lock, whole, is_repeatable)
        try:
            with attempt.running():
                return run(attempt)
        except _NeedsLock:
            if not attempt.needs_lock:
                raise
            if not attempt.can_repeat():
                raise RuntimeError("the function has saved something elsewhere, so it can't begin again under the lock") from None
        except Exception as error:
            if attempt.has_committed and code_of(error):
                raise AlreadySavedError("the transaction is saved, but a statement after its commit has failed") from error
            if attempt.has_committed:
                error.add_note("the transaction had committed by then, and is saved")
                raise
            may_wait = is_busy(error) and time.monotonic() < whole.deadline and not whole.is_turned_away
            if not (attempt.needs_lock or may_wait) or not attempt.can_repeat():
                raise
        finally:
            attempt.helpers.is_over = True
        has_lock |= attempt.needs_lock
        # The server gives a loser priority, so the first repeat does not pause.
        time.sleep(random.uniform(0, longest_pause))
        longest_pause = min(2 * longest_pause + 0.001, _LONGEST_PAUSE)
