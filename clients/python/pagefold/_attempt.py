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

_current = ContextVar("pagefold_attempt", default=None)

# Any other statement is taken for a write.
_HARMLESS = re.compile(r"[\s(]*(SELECT|BEGIN|SAVEPOINT|ROLLBACK|PRAGMA|EXPLAIN)\b", re.IGNORECASE)


def is_busy(error):
    """Whether nothing was saved and trying again may work, even if a framework has wrapped the error."""
    while error is not None and not isinstance(error, sqlite3.Error):
        error = error.__cause__
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY


class Attempt:
    """One run of some work, as a context manager."""

    def __init__(self, deadline):
        self.deadline = deadline
        #: A statement or a commit got a busy error.
        self.has_lost = False
        #: It has done something, or may have, that must not be done twice.
        self.has_effects = False

    def __enter__(self):
        self.token = _current.set(self)
        return self

    def __exit__(self, *_):
        _current.reset(self.token)
        if self.has_effects:
            note_effects()

    def is_late(self):
        return time.monotonic() > self.deadline

    def should_repeat(self):
        """For work that has failed, in whatever way its framework reports a busy error."""
        return self.has_lost and not self.has_effects and not self.is_late()


def attempts(timeout):
    """Endless attempts, with pauses between them. None that ends after the timeout can be repeated."""
    deadline, longest_pause = time.monotonic() + timeout, 0.0
    while True:
        yield Attempt(deadline)
        # The server gives a loser priority, so the first retry does not pause.
        time.sleep(random.uniform(0, longest_pause))
        longest_pause = min(2 * longest_pause + 0.001, 0.1)


def spool(stream, length=math.inf):
    """Copies a request's body, so that each attempt can read it, and no transaction waits for a slow client."""
    copy = tempfile.SpooledTemporaryFile(_MOST_IN_MEMORY)
    while chunk := stream.read(min(length - copy.tell(), 65536)):
        copy.write(chunk)
    return copy


def note_effects():
    """Keeps the middleware from serving the request that is under way again."""
    if attempt := _current.get():
        attempt.has_effects = True


def has_effects():
    return (attempt := _current.get()) is not None and attempt.has_effects


def is_write(sql):
    return not _HARMLESS.match(sql)


@contextmanager
def watch(has_saved=lambda: True):
    """Goes round a commit. Any outcome but a busy error may have saved it."""
    attempt, is_lost = _current.get(), False
    try:
        yield
    except Exception as error:
        is_lost = is_busy(error)
        raise
    finally:
        if attempt and is_lost:
            attempt.has_lost = True
        elif attempt and has_saved():
            attempt.has_effects = True


def watch_statement(db, sql):
    """Goes round a statement on an `sqlite3.Connection`. It is a commit if it leaves no transaction open."""
    return watch(lambda: not db.in_transaction and is_write(sql))


def watch_batch(db):
    """Outside a transaction each statement commits for itself, so a batch that is busy may be half done."""
    if not db.in_transaction:
        note_effects()
    return watch(lambda: False)
