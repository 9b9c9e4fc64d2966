"""The transactions that the dialect for SQLAlchemy begins at the first statement. Python waits for a write."""

import re
import sqlite3
from contextlib import contextmanager, nullcontext, suppress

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
        will_write = self.is_block or _attempt.is_write(sql)
        if self.is_empty and not self.has_written() and _attempt.must_lock(self.db, will_write):
            self.db.rollback()
            self._begin(True, will_write)
        self.is_empty = False
        self.is_early &= not _BEGINS_ON_A_FILE.match(sql)
        self.note_statement(sql)
        return nullcontext()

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


class _Cursor(sqlite3.Cursor):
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


class Connection(sqlite3.Connection):
    def cursor(self, factory=_Cursor):
        return super().cursor(factory)

    def execute(self, sql, parameters=(), /):
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql, parameters, /):
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script, /):
        return self.cursor().executescript(script)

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


def end(db):
    if transaction := transactions.pop(db, None):
        transaction.end()


def commit(db, is_writer):
    transaction = transactions.get(db)
    # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
    try:
        with _attempt.watch_commit(db, is_writer), transaction.committing() if transaction else nullcontext():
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
