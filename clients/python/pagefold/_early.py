"""The transactions that the dialect for SQLAlchemy begins at the first statement. Python waits for a write."""

import re
import sqlite3
from contextlib import contextmanager, nullcontext, suppress

from . import _attempt, _connection, _places

_SETS_FOREIGN_KEYS = re.compile(_attempt.COMMENTS + r"PRAGMA\W+(\w+\W+)?foreign_keys\b[^=(]*[=(]", re.IGNORECASE)
_NEEDS_NO_TRANSACTION = re.compile(_attempt.COMMENTS + r"(VACUUM\b|PRAGMA\W+(\w+\W+)?synchronous\b[^=(]*[=(])", re.IGNORECASE)
_BEGINS = re.compile(r"\s*BEGIN\b", re.IGNORECASE)
_BEGINS_ON_A_FILE = re.compile(_attempt.COMMENTS + r"(INSERT|UPDATE|DELETE|REPLACE|SAVEPOINT)\b", re.IGNORECASE)
_BEGINS_UNLOCKED = re.compile(r"\s*BEGIN\b(?!.*\bEXCLUSIVE\b)", re.IGNORECASE | re.DOTALL)

# For how many milliseconds a transaction on trial waits for the lock. New processes must not fill the line with those.
_TRIAL_WAIT = 250

# Each connection's `Transaction`.
transactions = {}


class Transaction(_attempt.Transaction):
    def __init__(self, db):
        super().__init__(db, is_block=False)
        self.is_empty = True
        #: On a local file there would be no transaction yet.
        self.is_early = True
        #: Its next statement is one by which a session fills in an object that it has saved.
        self.is_reloading = self._has_only_reloaded = False
        #: Where it has been, having only read, when its work could no longer be repeated.
        self._places = set()

    def prepare(self, sql):
        if self.is_early and _SETS_FOREIGN_KEYS.match(sql):
            return self._outside()
        if self.is_early and self.is_empty and not self.has_written():
            if _NEEDS_NO_TRANSACTION.match(sql):
                return self._outside()
            if _BEGINS.match(sql):
                return self._replaced()
        will_write = self.is_block or _attempt.is_write(sql)
        if self.is_empty and not self.has_written():
            if _attempt.must_lock(self.db, will_write) and self.is_worth_locking(will_write):
                self.db.rollback()
                with self._waiting():
                    self._begin(True, will_write)
        elif self._is_past_reloading(sql) and _attempt.must_lock(self.db, False) and self.is_worth_locking():
            self.take_lock()
        self._has_only_reloaded = self.is_reloading and (self.is_empty or self._has_only_reloaded)
        self.is_empty = self.is_reloading = False
        self.is_early &= not _BEGINS_ON_A_FILE.match(sql)
        self.note_statement(sql)
        return nullcontext()

    def _is_past_reloading(self, sql):
        return self._has_only_reloaded and not (self.is_reloading or self.is_locked or _attempt.is_write(sql))

    def is_worth_locking(self, is_asked=False):
        """At a new place it is, unless it is a reload: nearly every request has one, and so would every new process."""
        attempt, self.is_on_trial = _attempt.current(), False
        if is_asked or self.may_write() or attempt is None or attempt.insists_on_lock(self.db):
            return True
        self._places.add(place := _places.here())
        if (is_writer := _places.leads_to_write(place)) is not None:
            return is_writer
        self.is_on_trial = _attempt.can_lapse(self.db) and not self.is_reloading
        return self.is_on_trial

    @contextmanager
    def _waiting(self):
        if not self.is_on_trial:
            yield
            return
        [(usual,)] = sqlite3.Cursor(self.db).execute("PRAGMA busy_timeout").fetchall()
        sqlite3.Cursor(self.db).execute(f"PRAGMA busy_timeout = {min(usual, _TRIAL_WAIT)}").fetchall()
        try:
            yield
        finally:
            sqlite3.Cursor(self.db).execute(f"PRAGMA busy_timeout = {usual}").fetchall()

    def take_lock(self):
        with self._waiting():
            return super().take_lock()

    def is_writer(self):
        return self.is_block or any(map(_places.leads_to_write, list(self._places)))

    def end(self):
        super().end()
        if not (self.attempt and self.attempt.is_restarting):
            _places.learn(self._places, self._has_written)

    @contextmanager
    def _outside(self):
        """SQLite ignores `PRAGMA foreign_keys` in a transaction. On a local file all before it would be saved by now."""
        if self.has_written():
            commit(self.db, True)
        else:
            self.db.rollback()
        try:
            yield
        finally:
            self._begin(self.is_locked, self.may_write())

    @contextmanager
    def _replaced(self):
        """The program's own `BEGIN` takes the place of ours, as if a listener had sent it."""
        end(self.db)
        self.db.rollback()
        try:
            yield
        finally:
            if not self.db.in_transaction:
                begin(self.db)

    def _begin(self, lock, will_write):
        self.is_locked = False
        try:
            if lock:
                with _attempt.watch_statement(self.db, "BEGIN") if will_write else suppress(sqlite3.Error):
                    sqlite3.Cursor(self.db).execute("BEGIN EXCLUSIVE")
                    self.note_lock()
        finally:
            if not self.db.in_transaction:
                sqlite3.Cursor(self.db).execute("BEGIN")
        # A read is never refused for want of the lock.
        if lock and not self.is_locked:
            with suppress(sqlite3.Error):
                _attempt.begin_reading(self.db)


class _Cursor(_connection.Cursor):
    """A program can also go past SQLAlchemy, to the driver's own connection."""

    def execute(self, sql, parameters=(), /):
        with watch_statement(self.connection, sql):
            return super().execute(sql, parameters)

    def executemany(self, sql, parameters, /):
        with watch_batch(self.connection, sql):
            return super().executemany(sql, parameters)

    def executescript(self, script, /):
        # It commits what is open. But many programs run one on each new connection, only to set pragmas.
        if self.connection.in_transaction or any(_attempt.is_write(sql) for sql in script.split(";") if sql.strip()):
            _attempt.note_write(self.connection)
        return super().executescript(script)


class Connection(_connection.Connection):
    def cursor(self, factory=_Cursor):
        return super().cursor(factory)

    def commit(self):
        with _attempt.watch_commit(self, has_written(self)):
            super().commit()

    def __exit__(self, kind, *more):
        with nullcontext() if kind else _attempt.watch_commit(self, has_written(self)):
            return super().__exit__(kind, *more)


def plain(it):
    """A cursor or a connection that watches nothing. The dialect does that, since a program may bring its own kind."""
    return next((super(kind, it) for kind in (_Cursor, Connection) if isinstance(it, kind)), it)


def has_written(db):
    return transactions[db].has_written() if db in transactions else db.in_transaction


def begin(db):
    end(db)
    sqlite3.Cursor(db).execute("BEGIN")
    transactions[db] = Transaction(db)


def adopt(db, sql):
    """Comes after a statement. SQLAlchemy's manual has a program send `BEGIN` itself, from a listener."""
    if not db.in_transaction:
        end(db)
    elif db not in transactions and _BEGINS_UNLOCKED.match(sql):
        transactions[db] = Transaction(db)
        transactions[db].is_early = False


def end(db):
    if transaction := transactions.pop(db, None):
        transaction.end()


def commit(db, is_writer):
    # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
    try:
        with _attempt.watch_commit(db, is_writer):
            plain(db).commit()
    except (sqlite3.Error, _attempt.Restart):
        db.rollback()
        raise


def _prepare(db, sql):
    if not db.in_transaction:
        end(db)
    return transactions[db].prepare(sql) if db in transactions else nullcontext()


@contextmanager
def watch_statement(db, sql):
    with _prepare(db, sql), _attempt.watch_statement(db, sql):
        yield


@contextmanager
def watch_batch(db, sql):
    with _prepare(db, sql), _attempt.watch_batch(db):
        yield
