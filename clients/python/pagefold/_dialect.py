"""SQLAlchemy's `sqlite+pagefold:///NAME`. Its query takes `timeout`, and what `pagefold.uri` does.

Python begins a transaction only at its first write, so what was read before would never be validated. Ours begins sooner.
"""

import re
import sqlite3
from contextlib import closing, nullcontext, suppress
from dataclasses import dataclass
from typing import Any, Self

from sqlalchemy import event
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.engine import URL, Engine
from sqlalchemy.orm import Session
from sqlalchemy.pool import Pool, QueuePool

from . import _attempt, _autocommit, _locking, uri
from ._locking import COMMENTS

_SETS_FOREIGN_KEYS = re.compile(COMMENTS + r"PRAGMA\W+(\w+\W+)?foreign_keys\b[^=(]*[=(]", re.IGNORECASE)
_STANDS_ALONE = re.compile(COMMENTS + r"(BEGIN\b|VACUUM\b|PRAGMA\W+(\w+\W+)?synchronous\b[^=(]*[=(])", re.IGNORECASE)
_BEGINS_ON_A_FILE = re.compile(COMMENTS + r"(BEGIN|INSERT|UPDATE|DELETE|REPLACE|SAVEPOINT)\b", re.IGNORECASE)
_FROM_THE_CLUSTER = (sqlite3.SQLITE_AUTH, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)


@dataclass
class _Transaction:
    """One that SQLAlchemy has begun. SQLite hears of it with its first statement."""

    #: On a local file there would be no transaction yet.
    is_early: bool = True
    #: The program has asked for it, as by `with engine.begin()`.
    is_block: bool = False
    #: A function's other binds are `locked`. One on its own database is `concurrent`, and is handed its lock to write.
    name: str = ""
    has_written: bool = False
    #: SQLite's was open as the last statement began, as it would be on a local file or in a block.
    was_open: bool = False
    #: The error that has rolled that back.
    ended_by: BaseException | None = None
    has_begun: bool = False
    #: Its statement and parameters, while it has sent no other, and whether that has been seen to give no row.
    only_query: tuple[str, object] | None = None
    has_found_nothing: bool = False
    #: It polls without the lock that the process has asked for, and takes that to write.
    is_owed_lock: bool = False


_transactions: dict[sqlite3.Connection, _Transaction] = {}


def _prepare(db: sqlite3.Connection, sql: str) -> str:
    _attempt.check_open(db)
    # SQLAlchemy would give this connection up, though its session may outlive the function.
    _attempt.note_use(db, may_unwind=False)
    if (attempt := _attempt.current()) and attempt.db is db and db.in_transaction and _changes_foreign_keys(db, sql):
        raise sqlite3.ProgrammingError("foreign_keys can't change in a transaction's function; set it in a `connect` listener")
    if transaction := _transactions.get(db):
        if transaction.ended_by:
            # Its failure would hide that error.
            if sql.startswith("ROLLBACK"):
                return sql
            raise _attempt.ended_by(transaction.ended_by)
        transaction.was_open = db.in_transaction and (transaction.is_block or transaction.has_written)
        transaction.has_written = transaction.has_written or _locking.is_write(sql) or bool(_BEGINS_ON_A_FILE.match(sql))
        if transaction.is_early and _SETS_FOREIGN_KEYS.match(sql):
            # SQLite ignores it in a transaction. On a local file all before it would be saved by now.
            _commit(db)
        elif not (db.in_transaction or _STANDS_ALONE.match(sql)):
            with _locking.naming(transaction.name) if transaction.name else nullcontext():
                _locking.begin(db, may_only_read=not (transaction.is_block or _locking.is_write(sql)))
        transaction.is_early = transaction.is_early and not _BEGINS_ON_A_FILE.match(sql)
    sql = _attempt.prepare(db, sql)
    if transaction and transaction.is_owed_lock and _locking.is_write(sql):
        transaction.is_owed_lock = False
        _locking.take_lock(db)
    if transaction and transaction.name == "concurrent" and _locking.is_write(sql) and not _locking.has_lock(db):
        raise _locking.busy("the function has lost its lock, so what it has read on another bind may be out of date")
    return sql


def _note_query(db: sqlite3.Connection, query: tuple[str, object] | None) -> None:
    """A session that only polls gets a new snapshot each time, as on a local file. It knows nothing from the old one."""
    if not (transaction := _transactions.get(db)):
        return
    is_repeat = transaction.has_found_nothing and query == transaction.only_query
    is_free = transaction.is_early and not (transaction.is_block or transaction.has_written or transaction.name)
    transaction.only_query = query if is_repeat or not transaction.has_begun else None
    transaction.has_begun, transaction.has_found_nothing = True, False
    if is_repeat and is_free and db.in_transaction and not (_attempt.current() or _locking.keeps_writers_out(db)):
        _commit(db)
        # With the lock, it would keep all writers out between any two polls.
        transaction.is_owed_lock = _locking.is_on() and not _locking.is_reading()
        with _locking.naming("concurrent") if transaction.is_owed_lock else nullcontext():
            _locking.begin(db, may_only_read=True)


def _changes_foreign_keys(db: sqlite3.Connection, sql: str) -> bool:
    if not (setting := _SETS_FOREIGN_KEYS.match(sql)):
        return False
    with closing(sqlite3.connect(":memory:")) as scratch:
        scratch.execute("PRAGMA foreign_keys" + sql[setting.end() - 1 :])
        return _locking.ask(scratch, "PRAGMA foreign_keys") != _locking.ask(db, "PRAGMA foreign_keys")


def _commit(db: sqlite3.Connection) -> None:
    try:
        _autocommit.commit(db)
    except sqlite3.Error:
        # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
        _autocommit.rollback(db)
        raise


def _end(db: sqlite3.Connection) -> None:
    _transactions.pop(db, None)
    _locking.forget(db)


class _Cursor(sqlite3.Cursor):
    """A program can also go past SQLAlchemy, to the driver's own connection."""

    #: Its query, until it is known whether that has a row.
    _query: tuple[str, object] | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> Self:
        # Any other kind of parameters could change, or not be comparable.
        is_plain = isinstance(parameters, tuple) and all(isinstance(it, str | bytes | int | float | None) for it in parameters)
        self._query = (sql, parameters) if is_plain else None
        _note_query(self.connection, self._query)
        super().execute(_prepare(self.connection, sql), parameters)
        _attempt.check_read(self.connection, sql)
        return self

    def executemany(self, sql: str, parameters: Any, /) -> Self:
        _note_query(self.connection, None)
        return super().executemany(_prepare(self.connection, sql), parameters)

    def _note_rows(self, are_any: bool) -> None:
        if self._query and (transaction := _transactions.get(self.connection)) and transaction.only_query is self._query:
            transaction.has_found_nothing = not are_any
        self._query = None

    def __next__(self) -> Any:
        self._query = None
        return super().__next__()

    def fetchone(self) -> Any:
        self._note_rows((row := super().fetchone()) is not None)
        return row

    def fetchmany(self, size: int | None = None) -> list[Any]:
        self._query = None
        return super().fetchmany(self.arraysize if size is None else size)

    def fetchall(self) -> list[Any]:
        self._note_rows(bool(rows := super().fetchall()))
        return rows


class _Connection(_attempt.Connection):
    def cursor(self, factory: Any = _Cursor) -> Any:
        return super().cursor(factory)

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        return self.cursor().executemany(sql, parameters)


def unwrap(connection: Any) -> Any:
    """The driver's connection in a pool's."""
    return getattr(connection, "dbapi_connection", connection)


def _before(cursor: Any, sql: str, context: Any) -> str:
    # SQLAlchemy has no public way to tell `with engine.begin()` from a transaction that it has begun by itself.
    if getattr(getattr(context, "root_connection", None), "_trans_context_manager", None):
        _note_block(cursor.connection)
    # A connection from the program's own `creator` has other cursors.
    return sql if isinstance(cursor, _Cursor) else _prepare(cursor.connection, sql)


def _note_block(db: sqlite3.Connection) -> None:
    if transaction := _transactions.get(db):
        transaction.is_block = True


def name_transaction(db: sqlite3.Connection, name: str) -> None:
    """Comes between SQLAlchemy's start of a transaction and its first statement."""
    if transaction := _transactions.get(db):
        transaction.name = name


@event.listens_for(Session, "after_begin")
def _note_sessions_block(session: Session, transaction: Any, connection: Any) -> None:
    if isinstance(connection.dialect, Dialect) and transaction.origin.name != "AUTOBEGIN":
        _note_block(unwrap(connection.connection))


@event.listens_for(Pool, "reset")
def _end_lost_transaction(connection: Any, record: Any, state: Any) -> None:
    """SQLAlchemy's own dialects take a failed commit for the end of its transaction, and pool the connection with that open."""
    if state.transaction_was_reset and state.asyncio_safe and record is not None:
        db = record.driver_connection
        is_sqlite = isinstance(db, sqlite3.Connection) or type(db).__module__.startswith("aiosqlite")
        if is_sqlite and db.in_transaction:
            connection.rollback()


class Dialect(SQLiteDialect_pysqlite):
    driver = "pagefold"
    supports_statement_cache = True

    @classmethod
    def get_pool_class(cls, url: URL) -> type[Pool]:
        return QueuePool

    @classmethod
    def engine_created(cls, engine: Engine) -> None:
        # SQLAlchemy has no public way to tell the engine's `isolation_level`.
        begins = getattr(engine.dialect, "_on_connect_isolation_level", None) != "AUTOCOMMIT"
        # A `creator` or a `connect` listener may set the mode too.
        event.listen(engine, "checkout", lambda db, *_: _autocommit.take_over(db, begins=begins))

    def create_connect_args(self, url: URL) -> tuple[list[str], dict[str, Any]]:
        if not url.database or url.host:
            raise ValueError("name the database after three slashes, as in sqlite+pagefold:///shop")
        query: dict[str, Any] = dict(url.query)
        options: dict[str, Any] = {"uri": True, "check_same_thread": False, "factory": _Connection}
        if "timeout" in query:
            options["timeout"] = float(query.pop("timeout"))
        return [uri(url.database, **query)], options

    def connect(self, *arguments: Any, **options: Any) -> Any:
        return super().connect(*arguments, **{"timeout": _locking.default_timeout(), **options})

    def is_disconnect(self, e: Any, connection: Any, cursor: Any) -> bool:
        """SQLAlchemy asks this of every error, so it is also where one is noticed that has ended the transaction."""
        transaction = _transactions.get(db := unwrap(connection))
        with suppress(sqlite3.ProgrammingError):
            if transaction and transaction.was_open and not db.in_transaction:
                transaction.ended_by = transaction.ended_by or e
        if _attempt.code_of(e) in _FROM_THE_CLUSTER and connection is not None and _locking.is_spent(unwrap(connection)):
            return True
        return super().is_disconnect(e, connection, cursor)

    def do_begin(self, dbapi_connection: Any) -> None:
        db = unwrap(dbapi_connection)
        if db.isolation_level is not None and not _autocommit.mode(db):
            _transactions[db] = _Transaction(is_early=not db.in_transaction)

    def do_execute(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        cursor.execute(_before(cursor, statement, context), parameters)
        if not isinstance(cursor, _Cursor):
            _attempt.check_read(cursor.connection, statement)

    def do_execute_no_params(self, cursor: Any, statement: str, context: Any = None) -> None:
        self.do_execute(cursor, statement, (), context)

    def do_executemany(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        cursor.executemany(_before(cursor, statement, context), parameters)

    def do_commit(self, dbapi_connection: Any) -> None:
        _attempt.check_open(unwrap(dbapi_connection))
        if (transaction := _transactions.get(unwrap(dbapi_connection))) and transaction.ended_by:
            self.do_rollback(dbapi_connection)
            raise _attempt.ended_by(transaction.ended_by)
        _attempt.before_commit(unwrap(dbapi_connection))
        _locking.before_commit(unwrap(dbapi_connection))
        _end(unwrap(dbapi_connection))
        _commit(unwrap(dbapi_connection))
        _attempt.note_commit(unwrap(dbapi_connection))

    def do_rollback(self, dbapi_connection: Any) -> None:
        _end(unwrap(dbapi_connection))
        _autocommit.rollback(unwrap(dbapi_connection))

    def do_close(self, dbapi_connection: Any) -> None:
        _end(unwrap(dbapi_connection))
        dbapi_connection.close()
