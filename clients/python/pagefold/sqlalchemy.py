"""Pagefold for SQLAlchemy: the dialect `sqlite+pagefold:///NAME`, `transaction`, and a middleware for WSGI."""

import functools
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from typing import Any, TypeVar, overload
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from sqlalchemy import Connection, Engine
from sqlalchemy.exc import InvalidRequestError
from sqlalchemy.orm import Session, scoped_session, sessionmaker

from . import _attempt, _autocommit, _locking
from ._binds import following_binds
from ._dialect import Dialect, unwrap
from ._sessions import refusing_older

__all__ = ["Dialect", "RetryMiddleware", "transaction"]

_T = TypeVar("_T")
_S = TypeVar("_S", bound=Session)


@overload
def transaction(source: Engine, work: Callable[[Connection], _T], *, timeout: float = ..., repeatable: bool = ...) -> _T: ...
@overload
def transaction(
    source: sessionmaker[_S] | scoped_session[_S] | _S, work: Callable[[_S], _T], *, timeout: float = ..., repeatable: bool = ...
) -> _T: ...
def transaction(source: Any, work: Callable[[Any], _T], *, timeout: float = 30.0, repeatable: bool = False) -> _T:
    """Calls `work` in a transaction, and commits. Returns what it returned.

    It is given a connection if `source` is an engine, a new session if that is a `sessionmaker`, and else the session itself.
    It must make or load every object that it saves.

    It waits up to `timeout` seconds for the lock, and is called once. One that is `repeatable` runs beside other writers, and is
    called again after a busy error. It must change nothing but the database, and use up none of its inputs.
    """
    source = source() if isinstance(source, scoped_session) else source

    def run(attempt: _attempt.Attempt) -> _T:
        if isinstance(source, Engine):
            with source.begin() as connection:
                _begin(attempt, connection)
                return _call(attempt, work, connection)
        with _session(source) as session, refusing_older(session, attempt), following_binds(session, attempt), session.begin():
            # One that is bound to a connection may be part of that one's transaction, as in tests.
            if isinstance(session.bind, Connection) and session.bind.in_transaction():
                attempt.has_lock = True
                attempt.note_effect()
            else:
                _begin(attempt, _writing_connection(session))
            return _call(attempt, work, session)

    return _attempt.transact(run, timeout, repeatable)


def _call(attempt: _attempt.Attempt, work: Callable[[Any], _T], given: Session | Connection) -> _T:
    """SQLAlchemy's block ends in silence if the function has caught an error that rolled the transaction back."""
    with _failing_if_closed(given):
        result = attempt.call(lambda: work(given))
    # There is none if the function has itself asked for a commit or a rollback.
    if (begun := given.get_transaction()) and not (begun.is_active and (attempt.db is None or attempt.db.in_transaction)):
        raise InvalidRequestError(_attempt.ROLLED_BACK) from getattr(begun, "_rollback_exception", None)
    return result


@contextmanager
def _failing_if_closed(given: Session | Connection) -> Iterator[None]:
    """A helper's `with Session():` can get the function's own session, and closing that rolls back in silence."""
    plain = {name: getattr(given, name) for name in ("close", "reset", "invalidate") if hasattr(given, name)}
    if isinstance(given, Connection):
        # SQLAlchemy calls it after an error, and the commit then fails.
        del plain["invalidate"]
    own = {name: vars(given)[name] for name in plain if name in vars(given)}
    was_closed = False

    def close(name: str) -> None:
        nonlocal was_closed
        was_closed |= given.in_transaction()
        plain[name]()

    vars(given).update({name: functools.partial(close, name) for name in plain})
    try:
        yield
    finally:
        for name in plain:
            del vars(given)[name]
        vars(given).update(own)
    if was_closed:
        raise InvalidRequestError(f"the function has closed its {type(given).__name__}, so nothing is saved")


def _writing_connection(session: Session) -> Connection:
    """A routing session tells a flush by `_flushing`. It gives the rest to a replica, which may be unable to take the lock."""
    bind, was_flushing, session._flushing = None, session._flushing, True
    try:
        # It may expect a flush's mapper.
        with suppress(Exception):
            bind = session.get_bind()
    finally:
        session._flushing = was_flushing
    if isinstance(bind, Engine) and isinstance(bind.dialect, Dialect):
        return session.connection(bind_arguments={"bind": bind})
    return session.connection()


def _begin(attempt: _attempt.Attempt, connection: Connection) -> None:
    db = unwrap(connection.connection)
    if connection.dialect.name == "sqlite":
        if _autocommit.mode(db) is not None and not isinstance(connection.dialect, Dialect):
            raise InvalidRequestError("with the driver's `autocommit` option, a transaction's function needs sqlite+pagefold://")
        # SQLAlchemy's manual has a program send `BEGIN` itself, from a listener.
        _autocommit.rollback(db)
        with attempt.beginning():
            connection.exec_driver_sql(attempt.begin_statement(db))


@contextmanager
def _session(source: Session | sessionmaker[Session]) -> Iterator[Session]:
    with nullcontext(source) if isinstance(source, Session) else source() as session:
        if session.in_transaction():
            raise InvalidRequestError("commit the session or roll it back first, since a repeat would lose what it has done")
        # What it has kept from earlier transactions would not be validated.
        session.expire_all()
        try:
            yield session
        finally:
            # A listener's error leaves the committed transaction in place, and the session of no use.
            if left := session.get_transaction():
                left.close()


# Gains requests that never lose a conflict, with no change to them. It is off until it wraps the application, since transactions
# then commit one at a time. Use it until all that write go through `transaction`. See journal/no-request-is-run-again.md.
class RetryMiddleware:
    """Has every transaction of the process take the lock, so that none loses a conflict. No request is served again.

        app.wsgi_app = RetryMiddleware(app.wsgi_app)

    New connections wait `timeout` seconds for the lock, unless they are given a timeout of their own. A request with one of
    `reading_methods` is served in `pagefold.reading()`.
    """

    def __init__(self, application: WSGIApplication, *, timeout: float = 10.0, reading_methods: Collection[str] = ()) -> None:
        self.application, self.reading_methods = application, reading_methods
        _locking.lock_for("RetryMiddleware", timeout)

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        stated = str(environ.get("CONTENT_LENGTH"))
        length = int(stated) if stated.isdecimal() else math.inf if environ.get("wsgi.input_terminated") else 0
        body = _locking.spool(environ["wsgi.input"].read, length)
        body.seek(0)
        with _locking.reading() if environ.get("REQUEST_METHOD", "POST") in self.reading_methods else nullcontext():
            return self.application(environ | {"wsgi.input": body}, start_response)
