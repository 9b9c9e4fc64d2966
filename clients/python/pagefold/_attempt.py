"""Running work again after a busy error, for as long as none of it has been saved.

The Django backend and the SQLAlchemy dialect report their statements and commits to the attempt that is under way.
The extension counts the commits of all other connections. Work that can't be repeated takes the exclusive lock instead.
"""

import math
import random
import re
import sqlite3
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from contextvars import Context, ContextVar
from weakref import WeakKeyDictionary

from . import _threads
from ._connection import Cursor, can_be_shared, database_of, mutex_of
from ._load import is_current, note_request, set_reporting, unreported_commits

_MOST_IN_MEMORY = 2 << 20

# For how many seconds a transaction that may only be reading keeps other writers out. They usually wait for 5.
_LONGEST_HOLD = 1.5

# How often `run_lone_write` runs a statement again. One beside an open query keeps that one's snapshot, and may never win.
_MOST_REPEATS = 20

# The attempts that the running code is part of, from the outside in. A task or a thread with a copy can outlive them.
_lineage = ContextVar("pagefold_attempts", default=())

# The last `Attempt.loss` that this task or thread has met, and so can have dealt with.
_known_loss = ContextVar("pagefold_known_loss", default=None)

# When something was last saved by code that is part of no request.
_last_stray_commit = -math.inf

COMMENTS = r"(?:\s|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)*"

# Any other statement is taken for a write.
_HARMLESS = re.compile(
    COMMENTS + r"(\(\s*)*(SELECT|BEGIN|SAVEPOINT|ROLLBACK|EXPLAIN"
    r"|WITH(?!.*\b(INTO|UPDATE|DELETE)\b)|PRAGMA(?!.*\b(user_version|application_id)\s*[=(]))\b",
    re.IGNORECASE | re.DOTALL,
)
_LOCKS = re.compile(COMMENTS + r"BEGIN\s+(IMMEDIATE|EXCLUSIVE)\b", re.IGNORECASE)
_RELEASE = re.compile(r"\s*RELEASE\b", re.IGNORECASE)


def is_busy(error):
    """Whether nothing was saved and trying again may work, even if a framework has wrapped the error."""
    while error is not None and not isinstance(error, sqlite3.Error):
        error = error.__cause__
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY


def _busy(message):
    error = sqlite3.OperationalError(message)
    error.sqlite_errorcode, error.sqlite_errorname = sqlite3.SQLITE_BUSY, "SQLITE_BUSY"
    return error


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
        #: Stands for the last busy error that a statement or a commit got.
        self.loss = None
        #: It has done something, or may have, that must not be done twice.
        self.has_effects = False
        #: One of those was a write.
        self.has_saved = False
        #: It has called `note_effects`.
        self.has_said_so = False
        #: The threads that it has started, and the jobs that it has given to pools.
        self.helpers = []
        #: What `remember` has been given, by the function that restores it.
        self.remembered = {}
        self.is_restarting = self.is_over = False
        self._thread = threading.get_ident()
        # What it commits on a bare connection concerns no other request, unless one is waiting for this one.
        self._has_own_thread = is_request and all(it.is_over for it in (*_lineage.get(), *_threads.helped()))
        self._in_thread, self._outside_requests = unreported_commits(False), unreported_commits(True)

    def __enter__(self):
        self.token = _lineage.set((*_under_way(), self))
        if self._has_own_thread:
            note_request(True)
        return self

    def __exit__(self, _, error, __):
        _lineage.reset(self.token)
        self.is_over = True
        if self._has_own_thread:
            note_request(False)
        # A session may be left open, or a response streamed from it.
        for transaction in list(self.transactions):
            transaction.make_way()
        return isinstance(error, Restart) and error.args[0] is self

    def note_loss(self):
        self.loss = loss = object()
        _known_loss.set(loss)

    def has_lost_elsewhere(self):
        """Whether another of a request's tasks has, as under `asyncio.gather`. Its error may be on the way to the middleware."""
        return self.is_request and self.loss not in (None, _known_loss.get())

    def may_have_saved(self):
        if threading.get_ident() == self._thread:
            self.has_saved |= unreported_commits(False) != self._in_thread
        # Any thread or queue may have been working for a request.
        has_strays = _last_stray_commit >= self.began or unreported_commits(True) != self._outside_requests
        return self.has_saved or (self.is_request and has_strays)

    def may_have_effects(self):
        return self.has_effects or self.may_have_saved()

    def insists_on_lock(self, db):
        return self.has_said_so or bool(self.to_lock and database_of(db) in self.to_lock)

    def can_repeat(self):
        # Helpers first, since one may commit as it ends.
        return _threads.have_ended(self.helpers) and not self.may_have_effects() and time.monotonic() <= self.deadline

    def can_restart(self):
        # A helper can't wait for itself to end. `attempts` looks again once the attempt has unwound.
        return (self in _threads.helped() or _threads.have_ended(self.helpers)) and not self.may_have_effects()

    def should_repeat(self):
        """For work that has failed, in whatever way its framework reports a busy error."""
        return self.loss is not None and self.can_repeat()


def attempts(timeout, *, is_request=False):
    """Endless attempts, with pauses between them. None that ends after the timeout can be repeated."""
    deadline, longest_pause, to_lock = time.monotonic() + timeout, 0.0, set()
    _threads.follow(_under_way)
    while True:
        yield (attempt := Attempt(deadline, is_request, to_lock))
        if attempt.is_restarting and (not _threads.have_ended(attempt.helpers) or attempt.may_have_saved()):
            raise _busy("another writer has got ahead, and the work can't begin again since part of it may be saved")
        for restore, remembered in list(attempt.remembered.items()):
            restore(attempt, remembered)
        # The server gives a loser priority, so the first retry does not pause.
        time.sleep(random.uniform(0, longest_pause))
        longest_pause = min(2 * longest_pause + 0.001, 0.1)


def _under_way():
    return [attempt for attempt in _lineage.get() if not attempt.is_over]


def current():
    return next(reversed(_under_way()), None)


def repeatable_functions():
    """The attempts that may be run again on the same objects. A request makes its own each time."""
    return [it for it in (*_under_way(), *_threads.helped()) if not (it.is_request or it.has_effects)]


def remember(restore, key, value):
    """Comes before an ORM changes an object. Before a repeat, `restore` gets the first value of each key that is still alive.

    Returns that value for each attempt. `value` may be a function that makes it.
    """
    kept = [attempt.remembered.setdefault(restore, WeakKeyDictionary()) for attempt in repeatable_functions()]
    for values in kept:
        if key not in values:
            values[key] = value() if callable(value) else value
    return [values[key] for values in kept]


def must_lock(db, will_write=True):
    """Whether a transaction that is beginning on `db` is to take the lock.

    Work that can no longer be repeated must not lose, or it would be left half done. That goes for one that begins with a
    mere read too, once there is a first half. But the work's own other connection must not keep it out.
    """
    attempt = current()
    if attempt is None or not (attempt.may_have_effects() or attempt.to_lock):
        return False
    if will_write:
        make_way(db)
    elif not (attempt.may_have_saved() or attempt.insists_on_lock(db)):
        return False
    return not _others(db, lambda it: it.is_locked or it._has_written)


def _others(db, matters):
    """The work's transactions on other connections to this one's database, that may not end until this code has."""
    others = [it for attempt in _under_way() for it in list(attempt.transactions) if it.db is not db and matters(it)]
    return [it for it in others if it.may_wait_for_us() and it.database() == database_of(db)]


def _holders(db):
    return _others(db, lambda it: it.is_locked)


def begin_reading(db):
    """Gives a transaction its snapshot as a reader. One that is expected to write would wait for whoever has the lock."""
    Cursor(db).execute("PRAGMA schema_version").fetchall()


def make_way(db):
    """Comes before `db` writes or locks."""
    for holder in _holders(db):
        holder.make_way()


class Transaction:
    """An open transaction on an `sqlite3.Connection`, until `end` is called."""

    def __init__(self, db, *, is_locked=False, is_block=True, ends_with_view=False, is_watched=True):
        #: Whether `note_statement` hears of its statements.
        self.is_watched = is_watched
        self.db, self.is_locked, self.ends_with_view = db, is_locked, ends_with_view
        #: The program has asked for it, as opposed to one that a framework begins for any read.
        self.is_block = is_block
        self.attempt, self._changes, self._has_written = current(), db.total_changes, False
        #: `take_lock` has found that what it has read has changed.
        self.is_stale = False
        #: It has only read, and nothing is known of whether it will write.
        self.is_on_trial = False
        #: It has the lock by our choice, and not the program's.
        self._may_release = False
        self._timer, self._mutex = None, mutex_of(db)
        self._thread = threading.get_ident()
        # Another thread could not ask while this one waits for the lock, and may be the holder.
        self._database = database_of(db) if self.attempt and is_watched else None
        if self.attempt:
            self.attempt.transactions.add(self)

    def note_statement(self, sql):
        # The timer may be half way through giving the lock up.
        with self._mutex:
            self._has_written |= is_write(sql) and not _RELEASE.match(sql)

    def has_written(self):
        return self._has_written or self.db.total_changes != self._changes

    def may_write(self):
        return self.is_block or self.has_written()

    def database(self):
        return self._database or database_of(self.db)

    def may_wait_for_us(self):
        """One in a helper's real thread goes on by itself, so others can wait for its lock as for a stranger's."""
        return self._thread in (threading.get_ident(), self.attempt._thread) or not _threads.are_real()

    def is_worth_locking(self, is_asked=False):
        return True

    def note_lock(self):
        """We have taken the lock for it. If that was on a guess, it must not be held while the program sends mail, say."""
        self.is_locked = self._may_release = True
        if self._timer is None and not self._needs_lock() and can_lapse(self.db):
            self._timer = threading.Timer(_LONGEST_HOLD, self._lapse)
            self._timer.daemon = True
            # It is no helper of the attempt's.
            Context().run(self._timer.start)

    def _needs_lock(self):
        it = self.attempt
        return not self.is_watched or it is None or it.has_said_so or (self.is_writer() and (it.has_effects or it.to_lock))

    def is_writer(self):
        return self.is_block

    def _lapse(self):
        with self._mutex:
            if not self._needs_lock() and can_lapse(self.db):
                self.make_way()

    def take_lock(self):
        """Takes the lock now, unless another writer has got ahead."""
        ask = lambda sql: Cursor(self.db).execute(sql).fetchall()
        with suppress(sqlite3.Error):
            if (answer := _text(ask("PRAGMA pagefold_take_lock"))) == "later":
                ask("SELECT 1 FROM sqlite_schema LIMIT 1")
                answer = _text(ask("PRAGMA pagefold_take_lock"))
            self.is_stale = answer == "lost"
            if answer == "locked":
                self.note_lock()
        return self.is_locked

    def make_way(self):
        """Releases a lock that we took, if it has only read. It goes on, and is validated as any other is."""
        # Another thread may have the mutex for a long query, or as it waits for the lock.
        if not self._may_release or self._has_written:
            return
        with self._mutex, suppress(sqlite3.ProgrammingError):
            if self._may_release and not self._has_written and is_current():
                # It acts as it is prepared. To run it would call a trace callback, and so deadlock as `can_be_shared` says.
                self.db("PRAGMA pagefold_release_lock")
                self.is_locked = self._may_release = False

    def end(self):
        # The timer must not use a connection that is being closed, or has gone on to another transaction.
        with self._mutex:
            self._may_release = False
        if self._timer:
            self._timer.cancel()
        if self.attempt:
            self.attempt.transactions.discard(self)


def can_lapse(db):
    """Whether a timer can give up a transaction's lock."""
    return can_be_shared(db) and _threads.are_real() and is_current()


def _text(rows):
    """A pragma's answer, whatever the connection's `text_factory`."""
    return next((it if isinstance(it, str) else it.decode() for it, in rows), None)


def at_risk(attempt, db, matters):
    """The attempt's transactions that can still lose, on databases other than that of `db`."""
    others = [it for it in list(attempt.transactions) if it.db is not db and not it.is_locked]
    # The lock would keep out the request's own second connection.
    return [it for it in others if it.database() not in (None, db and database_of(db)) and matters(it)]


def prepare_effect(db=None, matters=lambda transaction: transaction.is_worth_locking()):
    """Comes before an effect, in `db` or outside. Were a transaction to lose after it, the work would be half done."""
    for attempt in _under_way():
        if attempt.has_lost_elsewhere() and not attempt.to_lock and attempt.can_restart():
            attempt.to_lock.add(db and database_of(db))
            attempt.is_restarting = True
        for transaction in [] if attempt.is_restarting else at_risk(attempt, db, matters):
            name = transaction.database()
            if _holders(transaction.db) or transaction.take_lock():
                continue
            if transaction.is_on_trial and not transaction.is_stale:
                continue
            if name not in attempt.to_lock and attempt.can_restart():
                attempt.to_lock.add(name)
                attempt.is_restarting = True
            elif transaction.is_stale and transaction.has_written() and not attempt.is_restarting:
                attempt.note_loss()
                raise _busy(f"a transaction on {name} has lost a conflict, so the rest of the work must not be done")
        # Also if the program has caught it once.
        if attempt.is_restarting:
            raise Restart(attempt)


def mark_effects():
    for attempt in _under_way():
        attempt.has_effects = True


def note_effects():
    """Keeps the request or the function that is under way from being run again. Call it before an outside effect.

    In a transaction that could still lose it does not return: the work begins again, under the lock.
    """
    prepare_effect(matters=lambda transaction: transaction.is_worth_locking(is_asked=True))
    mark_effects()
    for attempt in _under_way():
        attempt.has_said_so = True


def lock_instead(attempts):
    """Keeps these from being repeated. Unlike `note_effects` it never unwinds one, whose `except Exception` would not roll back."""
    for attempt in attempts:
        attempt.has_effects = attempt.has_said_so = True
    for attempt in _under_way():
        for transaction in at_risk(attempt, None, lambda it: it.is_worth_locking(is_asked=True)):
            if not _holders(transaction.db):
                transaction.take_lock()


def note_write(db=None):
    """Comes before a write whose outcome we shall not see."""
    if db:
        make_way(db)
    prepare_effect(db)
    _note_saved()


def _note_saved():
    global _last_stray_commit
    for attempt in *_under_way(), *_threads.helped():
        attempt.has_effects = attempt.has_saved = True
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
    attempt, is_lost, was_reporting = current(), False, set_reporting(True)
    try:
        yield
    except Exception as error:
        is_lost = is_busy(error)
        raise
    finally:
        set_reporting(was_reporting)
        if not is_lost:
            on_saved()
        elif attempt:
            attempt.note_loss()


def watch_commit(db, has_written=True, has_hooks=False, matters=lambda transaction: transaction.is_worth_locking()):
    """Goes round a commit. The caller must roll back if it raises anything."""

    def note_reader():
        # A view may send its mail after any commit. But that must not doom a transaction that is still open.
        for attempt in _under_way():
            attempt.has_effects |= attempt.is_request and not at_risk(attempt, db, Transaction.may_write)

    if not (has_written or has_hooks):
        return _watch(note_reader)
    if has_written:
        make_way(db)
    prepare_effect(db, matters)
    return _watch(_note_saved if has_written else mark_effects)


def watch_statement(db, sql):
    """Goes round a statement on an `sqlite3.Connection`. It is a commit if it leaves no transaction open."""
    if is_write(sql) or _LOCKS.match(sql):
        make_way(db)
    elif db.in_transaction and _holders(db):
        begin_reading(db)
    if not db.in_transaction and is_write(sql):
        prepare_effect(db)
    return _watch(lambda: not db.in_transaction and is_write(sql) and _note_saved())


def run_lone_write(db, run):
    """Runs a write outside a transaction, and again if it loses when the work round it can't be repeated.

    The extension does not do that for one which calls a function. To take the lock would put most requests in one line.
    """
    began = time.monotonic()
    for repeats in range(_MOST_REPEATS):
        try:
            return run()
        except sqlite3.OperationalError as error:
            attempt = current()
            if not (is_busy(error) and attempt and attempt.may_have_effects()) or db.in_transaction:
                raise
            [(timeout,)] = Cursor(db).execute("PRAGMA busy_timeout").fetchall()
            if time.monotonic() - began >= timeout / 1000:
                raise
        time.sleep(random.uniform(0, 0.001 * repeats))
    return run()


def watch_batch(db):
    """Outside a transaction each statement commits for itself, so a batch that is busy may be half done."""
    make_way(db)
    if not db.in_transaction:
        note_write(db)
    return _watch(lambda: None)
