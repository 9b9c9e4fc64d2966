"""Running work again after a busy error, for as long as none of it has been saved.

The Django backend and the SQLAlchemy dialect report their statements and commits to the attempt that is under way.
"""

import math
import random
import re
import sqlite3
import tempfile
import time
from contextlib import contextmanager
from contextvars import ContextVar

_MOST_IN_MEMORY = 2 << 20

# The attempts that the running code is part of, from the outside in. A task or a thread with a copy can outlive them.
_lineage = ContextVar("pagefold_attempts", default=())

# When something was last saved by code that is part of no request.
_last_stray_commit = -math.inf

# Any other statement is taken for a write.
_HARMLESS = re.compile(
    r"[\s(]*(SELECT|BEGIN|SAVEPOINT|ROLLBACK|EXPLAIN|PRAGMA(?!.*\b(user_version|application_id)\s*[=(]))\b",
    re.IGNORECASE | re.DOTALL,
)
_RELEASE = re.compile(r"\s*RELEASE\b", re.IGNORECASE)


def is_busy(error):
    """Whether nothing was saved and trying again may work, even if a framework has wrapped the error."""
    while error is not None and not isinstance(error, sqlite3.Error):
        error = error.__cause__
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY


class Restart(BaseException):
    """Unwinds an attempt before its first effect, to begin again under the lock. An `Exception` would get an error page."""


class Attempt:
    """One run of some work, as a context manager. It swallows its own `Restart`."""

    def __init__(self, deadline, is_request, to_lock):
        self.began, self.deadline, self.is_request = time.monotonic(), deadline, is_request
        #: The databases that this attempt or an earlier one has been restarted to lock.
        self.to_lock = to_lock
        #: Those that it has begun, and that are still open.
        self.transactions = set()
        #: A statement or a commit got a busy error.
        self.has_lost = False
        #: It has done something, or may have, that must not be done twice.
        self.has_effects = False
        #: How many such things.
        self.effects = 0
        #: It has called `note_effects`.
        self.has_said_so = False
        self.is_restarting = self.is_over = False

    def __enter__(self):
        self.token = _lineage.set((*_under_way(), self))
        return self

    def __exit__(self, _, error, __):
        _lineage.reset(self.token)
        self.is_over = True
        return isinstance(error, Restart) and error.args[0] is self

    def may_have_saved(self):
        # A thread or a queue may have been working for this request.
        return self.has_effects or (self.is_request and _last_stray_commit >= self.began)

    def can_repeat(self):
        return not self.may_have_saved() and time.monotonic() <= self.deadline

    def should_repeat(self):
        """For work that has failed, in whatever way its framework reports a busy error."""
        return self.has_lost and self.can_repeat()


def attempts(timeout, *, is_request=False):
    """Endless attempts, with pauses between them. None that ends after the timeout can be repeated."""
    deadline, longest_pause, to_lock = time.monotonic() + timeout, 0.0, set()
    while True:
        yield Attempt(deadline, is_request, to_lock)
        # The server gives a loser priority, so the first retry does not pause.
        time.sleep(random.uniform(0, longest_pause))
        longest_pause = min(2 * longest_pause + 0.001, 0.1)


def _under_way():
    return [attempt for attempt in _lineage.get() if not attempt.is_over]


def current():
    return next(reversed(_under_way()), None)


def must_lock():
    """Work that can no longer be repeated must not lose, or it would be left half done."""
    return (attempt := current()) is not None and (attempt.may_have_saved() or bool(attempt.to_lock))


class Transaction:
    """An open transaction on an `sqlite3.Connection`, until `end` is called."""

    def __init__(self, db, *, is_locked=False, is_block=True, ends_with_view=False):
        self.db, self.is_locked, self.ends_with_view = db, is_locked, ends_with_view
        #: The program has asked for it, as opposed to one that a framework begins for any read.
        self.is_block = is_block
        self.attempt, self._changes, self._has_written = current(), db.total_changes, False
        if self.attempt:
            self.attempt.transactions.add(self)

    def note_statement(self, sql):
        self._has_written |= is_write(sql) and not _RELEASE.match(sql)

    def has_written(self):
        return self._has_written or self.db.total_changes != self._changes

    def may_write(self):
        return self.is_block or self.has_written()

    def end(self):
        if self.attempt:
            self.attempt.transactions.discard(self)


def database_of(db):
    """The name of a connection's database, or None if this thread can't ask it."""
    try:
        [(_, _, alias), *_] = sqlite3.Cursor(db).execute("PRAGMA database_list").fetchall()
    except sqlite3.ProgrammingError:
        return None
    # SQLite knows a database by a path that ends in its name and a serial number.
    return re.sub(r".*/(.*)~\d+$", r"\1", "/" + (alias if isinstance(alias, str) else alias.decode()))


def at_risk(attempt, db, matters):
    """The databases, other than that of `db`, on which the attempt has a transaction that can still lose."""
    others = [it for it in list(attempt.transactions) if it.db is not db and not it.is_locked]
    names = {name for it in others if (name := database_of(it.db)) is not None and matters(it)}
    # The lock would keep out the request's own second connection.
    return names - {database_of(db)} if names and db else names


def prepare_effect(db=None, matters=Transaction.may_write):
    """Comes before an effect, in `db` or outside. Were a transaction to lose after it, the work would be half done."""
    for attempt in _under_way():
        if not attempt.may_have_saved() and (names := at_risk(attempt, db, matters) - attempt.to_lock):
            attempt.to_lock |= names
            attempt.is_restarting = True
        # Also if the program has caught it once.
        if attempt.is_restarting:
            raise Restart(attempt)


def mark_effects():
    for attempt in _under_way():
        attempt.has_effects = True
        attempt.effects += 1


def note_effects():
    """Keeps the request or the function that is under way from being run again. Call it before an outside effect.

    In a transaction that could still lose it does not return: the work begins again, under the lock.
    """
    prepare_effect(matters=lambda transaction: True)
    mark_effects()
    for attempt in _under_way():
        attempt.has_said_so = True


def note_write(db=None):
    """Comes before a write whose outcome we shall not see."""
    prepare_effect(db)
    _note_saved()


def _note_saved():
    global _last_stray_commit
    mark_effects()
    if not any(attempt.is_request for attempt in _under_way()):
        _last_stray_commit = time.monotonic()


def spool(stream, length=math.inf):
    """Copies a request's body, so that each attempt can read it, and no transaction waits for a slow client."""
    copy = tempfile.SpooledTemporaryFile(_MOST_IN_MEMORY)
    while chunk := stream.read(min(length - copy.tell(), 65536)):
        copy.write(chunk)
    return copy


def is_write(sql):
    return not _HARMLESS.match(sql)


@contextmanager
def _watch(on_saved):
    """Any outcome but a busy error may have saved something."""
    attempt, is_lost = current(), False
    try:
        yield
    except Exception as error:
        is_lost = is_busy(error)
        raise
    finally:
        if not is_lost:
            on_saved()
        elif attempt:
            attempt.has_lost = True


def watch_commit(db, has_written=True, has_hooks=False, matters=Transaction.may_write):
    """Goes round a commit. The caller must roll back if it raises anything."""

    def note_reader():
        # A view may send its mail after any commit. But that must not doom a transaction that is still open.
        for attempt in _under_way():
            attempt.has_effects |= attempt.is_request and not at_risk(attempt, db, Transaction.may_write)

    if not (has_written or has_hooks):
        return _watch(note_reader)
    prepare_effect(db, matters)
    return _watch(_note_saved if has_written else mark_effects)


def watch_statement(db, sql):
    """Goes round a statement on an `sqlite3.Connection`. It is a commit if it leaves no transaction open."""
    if not db.in_transaction and is_write(sql):
        prepare_effect(db)
    return _watch(lambda: not db.in_transaction and is_write(sql) and _note_saved())


def watch_batch(db):
    """Outside a transaction each statement commits for itself, so a batch that is busy may be half done."""
    if not db.in_transaction:
        note_write(db)
    return _watch(lambda: None)
