"""The transactions that the dialect for SQLAlchemy begins at the first statement. Python waits for a write."""

import re
import sqlite3
from contextlib import contextmanager, nullcontext

from . import _attempt

_COMMENTS = r"(?:\s|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)*"
_SETS_FOREIGN_KEYS = re.compile(_COMMENTS + r"PRAGMA\W+(\w+\W+)?foreign_keys\b[^=(]*[=(]", re.IGNORECASE)
_BEGINS_ON_A_FILE = re.compile(_COMMENTS + r"(INSERT|UPDATE|DELETE|REPLACE|SAVEPOINT)\b", re.IGNORECASE)

# Each connection's `Transaction`.
transactions = {}


class Transaction(_attempt.Transaction):
    def __init__(self, db):
        super().__init__(db, is_block=False)
        self.is_empty = True
        #: On a local file there would be no transaction yet.
        self.is_early = True

    def prepare(self, sql):
        if self.is_early and _SETS_FOREIGN_KEYS.match(sql):
            return self._outside()
        if self.is_empty and not self.has_written() and self._must_lock(sql):
            self.db.rollback()
            self._begin(lock=True)
        self.is_empty = False
        self.is_early &= not _BEGINS_ON_A_FILE.match(sql)
        self.note_statement(sql)
        return nullcontext()

    def _must_lock(self, sql):
        if not _attempt.must_lock():
            return False
        # Not for any read, since a session reads its objects again after each commit.
        attempt = _attempt.current()
        is_asked = attempt.has_said_so or (attempt.to_lock and _attempt.database_of(self.db) in attempt.to_lock)
        return is_asked or self.is_block or _attempt.is_write(sql)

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
            self._begin(self.is_locked)

    def _begin(self, lock):
        self.is_locked = False
        try:
            if lock:
                with _attempt.watch_statement(self.db, "BEGIN"):
                    sqlite3.Cursor(self.db).execute("BEGIN EXCLUSIVE")
                self.is_locked = True
        finally:
            if not self.db.in_transaction:
                sqlite3.Cursor(self.db).execute("BEGIN")


class _Cursor(sqlite3.Cursor):
    """A program can also go past SQLAlchemy, to the driver's own connection."""

    def execute(self, sql, parameters=(), /):
        with watch_statement(self.connection, sql):
            return super().execute(sql, parameters)

    def executemany(self, sql, parameters, /):
        with watch_batch(self.connection, sql):
            return super().executemany(sql, parameters)


class Connection(sqlite3.Connection):
    def cursor(self, factory=_Cursor):
        return super().cursor(factory)

    def execute(self, sql, parameters=(), /):
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql, parameters, /):
        return self.cursor().executemany(sql, parameters)


def plain(cursor):
    """The dialect watches a statement itself, since a program may bring its own kind of connection."""
    return super(_Cursor, cursor) if isinstance(cursor, _Cursor) else cursor


def begin(db):
    end(db)
    sqlite3.Cursor(db).execute("BEGIN")
    transactions[db] = Transaction(db)


def end(db):
    if transaction := transactions.pop(db, None):
        transaction.end()


def commit(db, has_written):
    # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
    try:
        with _attempt.watch_commit(db, has_written):
            db.commit()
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
