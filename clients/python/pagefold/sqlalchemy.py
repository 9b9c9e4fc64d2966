"""SQLAlchemy's `sqlite+pagefold:///NAME`. Its query takes `timeout`, and what `pagefold.uri` does."""

import math
import os
import weakref
from contextlib import closing, nullcontext

from sqlalchemy import Engine, event, inspect
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.orm import Session
from sqlalchemy.pool import QueuePool

from . import _attempt, _early, _mapped, uri  # noqa: F401

# The states of the objects that sessions have saved in an attempt.
_saved = weakref.WeakSet()


class Dialect(SQLiteDialect_pysqlite):
    driver = "pagefold"
    supports_statement_cache = True
    has_many_writers = True

    @classmethod
    def get_pool_class(cls, url):
        return QueuePool

    def create_connect_args(self, url):
        if not url.database or url.host:
            raise ValueError("name the database after three slashes, as in sqlite+pagefold:///shop")
        query = dict(url.query)
        self.has_many_writers = query.get("writers", os.environ.get("PAGEFOLD_WRITERS")) != "one"
        options = {"uri": True, "check_same_thread": False, "timeout": float(query.pop("timeout", 5))}
        return [uri(url.database, **query)], options | {"factory": _early.Connection}

    def do_begin(self, connection):
        db = _unwrap(connection)
        # Python begins only at the first write, so what was read before it would never be validated.
        if db.isolation_level is not None and not db.in_transaction:
            _early.begin(db)

    def do_execute(self, cursor, statement, parameters, context=None):
        _note_block(cursor.connection, context)
        if transaction := _early.transactions.get(cursor.connection):
            transaction.is_reloading = _is_reload(context)
        with _early.watch_statement(cursor.connection, statement):
            _early.plain(cursor).execute(statement, parameters)
        # With one writer, the program's `BEGIN IMMEDIATE` has taken the lock, and that is not ours to give up.
        if self.has_many_writers:
            _early.adopt(cursor.connection, statement)

    def do_execute_no_params(self, cursor, statement, context=None):
        self.do_execute(cursor, statement, (), context)

    def do_executemany(self, cursor, statement, parameters, context=None):
        _note_block(cursor.connection, context)
        with _early.watch_batch(cursor.connection, statement):
            _early.plain(cursor).executemany(statement, parameters)

    def do_commit(self, connection):
        db = _unwrap(connection)
        try:
            _early.commit(db, _early.has_written(db))
        finally:
            _early.end(db)

    def do_rollback(self, connection):
        _early.end(_unwrap(connection))
        connection.rollback()

    def do_close(self, connection):
        _early.end(_unwrap(connection))
        connection.close()


def _unwrap(connection):
    return getattr(connection, "dbapi_connection", connection)


def _note_block(db, context):
    """SQLAlchemy has no public way to tell `with engine.begin()` from a transaction that it has begun by itself."""
    if db in _early.transactions and getattr(getattr(context, "root_connection", None), "_trans_context_manager", None):
        _early.transactions[db].is_block = True


def _is_reload(context):
    """Whether a session is loading the columns or relations of an object that it has saved. There is no public way to ask."""
    options = getattr(context, "execution_options", {}).get("_sa_orm_load_options")
    return any(getattr(options, name, None) in _saved for name in ("_refresh_state", "_lazy_loaded_from"))


@event.listens_for(Session, "after_flush")
def _note_saved_objects(session, _):
    if _attempt.current():
        _saved.update(map(inspect, (*session.new, *session.dirty)))


@event.listens_for(Session, "after_begin")
def _note_sessions_block(session, transaction, connection):
    db = _unwrap(connection.connection)
    if isinstance(connection.dialect, Dialect) and db in _early.transactions and transaction.origin.name != "AUTOBEGIN":
        _early.transactions[db].is_block = True


# Gains requests that survive a lost conflict. No gain in speed is recorded for SQLAlchemy. Off until it wraps
# the application, since it would repeat effects outside the database. Use it with writers=many, once those
# are declared. See journal/unchanged-programs.md.
class RetryMiddleware:
    """Wraps a WSGI application, and serves a request again if it failed with a busy error and has saved nothing.

        app.wsgi_app = RetryMiddleware(app.wsgi_app)

    A view that does something outside the database before it commits should call `pagefold.note_effects` first.
    """

    def __init__(self, application, *, timeout=10.0):
        self.application, self.timeout = application, timeout
        if not event.contains(Engine, "before_cursor_execute", _note_other_databases):
            event.listen(Engine, "before_cursor_execute", _note_other_databases)

    def __call__(self, environ, start_response):
        length = str(environ.get("CONTENT_LENGTH"))
        length = int(length) if length.isdecimal() else math.inf if environ.get("wsgi.input_terminated") else 0
        body = _attempt.spool(environ["wsgi.input"], length)
        for attempt in _attempt.attempts(self.timeout, is_request=True):
            body.seek(0)
            with attempt:
                response = self._try(attempt, environ | {"wsgi.input": body}, start_response)
                if response is not None:
                    return response

    def _try(self, attempt, environ, start_response):
        """The response, or None if the request is to be served again."""
        held_back, error_page = None, []

        def start(status, *more):
            nonlocal held_back
            # Frameworks make an error page of the exception.
            if held_back or attempt.is_restarting or (status.startswith("5") and attempt.should_repeat()):
                held_back = status, *more
                return error_page.append
            _attempt.mark_effects()
            return start_response(status, *more)

        try:
            response = self.application(environ, start)
            if not held_back:
                # A generator has yet to start its response, and it will be too late to hold that back.
                _attempt.mark_effects()
                return response
            # The application can still commit, until its response is closed.
            with closing(response) if hasattr(response, "close") else nullcontext():
                error_page.extend(response)
        except Exception:
            if attempt.is_restarting or attempt.should_repeat():
                return None
            raise
        if attempt.is_restarting or attempt.should_repeat():
            return None
        start_response(*held_back)
        return error_page


def _note_other_databases(connection, cursor, statement, *_):
    if not isinstance(connection.dialect, Dialect) and _attempt.is_write(statement):
        _attempt.note_write()
