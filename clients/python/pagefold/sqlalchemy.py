"""SQLAlchemy's `sqlite+pagefold:///NAME`. Its query takes `timeout`, and what `pagefold.uri` does."""

import io

from sqlalchemy import Engine, event
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.pool import QueuePool

from . import _attempt, uri


class Dialect(SQLiteDialect_pysqlite):
    driver = "pagefold"
    supports_statement_cache = True

    @classmethod
    def get_pool_class(cls, url):
        return QueuePool

    def create_connect_args(self, url):
        if not url.database or url.host:
            raise ValueError("name the database after three slashes, as in sqlite+pagefold:///shop")
        query = dict(url.query)
        options = {"uri": True, "check_same_thread": False, "timeout": float(query.pop("timeout", 5))}
        return [uri(url.database, **query)], options

    def do_begin(self, connection):
        # Python begins only at the first write, so what was read before it would never be validated.
        if connection.isolation_level is not None and not connection.in_transaction:
            connection.execute("BEGIN")

    def do_execute(self, cursor, statement, parameters, context=None):
        with _attempt.watch_statement(cursor.connection, statement):
            cursor.execute(statement, parameters)

    def do_execute_no_params(self, cursor, statement, context=None):
        self.do_execute(cursor, statement, ())

    def do_executemany(self, cursor, statement, parameters, context=None):
        with _attempt.watch_batch(cursor.connection):
            cursor.executemany(statement, parameters)

    def do_commit(self, connection):
        # SQLite keeps a refused transaction open, but SQLAlchemy takes it for ended and pools it.
        try:
            with _attempt.watch():
                connection.commit()
        except self.loaded_dbapi.Error:
            connection.rollback()
            raise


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
        length = _attempt.body_length(environ)
        if length is None or length > _attempt.LONGEST_BODY:
            return self.application(environ, start_response)
        body = environ["wsgi.input"].read(length)
        for attempt in _attempt.attempts(self.timeout):
            response = self._try(attempt, environ | {"wsgi.input": io.BytesIO(body)}, start_response)
            if response is not None:
                return response

    def _try(self, attempt, environ, start_response):
        """The response, or None if the request is to be served again."""
        is_dropped = False

        def start(status, *more):
            nonlocal is_dropped
            # Frameworks make an error page of the exception.
            is_dropped = is_dropped or (status.startswith("5") and attempt.should_repeat())
            if is_dropped:
                return lambda data: None
            attempt.has_effects = True
            return start_response(status, *more)

        with attempt:
            try:
                response = self.application(environ, start)
            except Exception:
                if attempt.should_repeat():
                    return None
                raise
        if not is_dropped:
            # A generator has yet to start its response, and it will be too late to drop that.
            attempt.has_effects = True
            return response
        if hasattr(response, "close"):
            response.close()
        return None


def _note_other_databases(connection, cursor, statement, *_):
    if not isinstance(connection.dialect, Dialect) and _attempt.is_write(statement):
        _attempt.note_effects()
