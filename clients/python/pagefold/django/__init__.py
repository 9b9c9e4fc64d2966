"""Django's SQLite backend on Pagefold: `{"ENGINE": "pagefold.django", "NAME": "shop"}`.

`transaction` and `concurrent` run a transaction beside other writers. They work with Django's own backends too.
"""

import functools
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, ParamSpec, TypeVar, cast, overload

from django.db import Error
from django.db.models import Model
from django.db.transaction import TransactionManagementError, atomic, get_connection, non_atomic_requests
from django.http import HttpRequest
from django.utils.functional import empty

from pagefold import _attempt, _locking

from . import _inputs, _objects

__all__ = ["concurrent", "transaction"]

_P = ParamSpec("_P")
_T = TypeVar("_T")


def transaction(work: Callable[[], _T], *, using: str | None = None, timeout: float = 30.0) -> _T:
    """Calls `work()` in `atomic()`, beside other writers, until that commits. Returns what it returned.

    It is called again after a busy error, for up to `timeout` seconds, so it must make or load every object that it saves.
    Inside another transaction it is called once, as a part of that.
    """
    return _transaction(work, work, using, timeout)


def _transaction(work: Callable[[], _T], given: object, using: str | None, timeout: float) -> _T:
    """`work` calls what the program has `given`."""
    _objects.refuse_older()
    _inputs.watch()
    connection = get_connection(using)
    if connection.in_atomic_block or not connection.get_autocommit():
        return _join(atomic(using)(lambda: _call(connection, work)))

    def run(attempt: _attempt.Attempt) -> _T:
        def begin(execute: Callable[..., Any], sql: str, *more: Any) -> Any:
            if attempt.db is not None or not str(sql).startswith("BEGIN"):
                return execute(sql, *more)
            with attempt.beginning():
                return execute(attempt.begin_statement(connection.connection), *more)

        def before_hooks() -> None:
            """They run once, and may save anything. Nobody repeats them, so their transactions take the lock."""
            attempt.end()
            hooks.enter_context(_locking.naming("locked"))

        with ExitStack() as hooks, connection.execute_wrapper(begin), atomic(using):
            connection.on_commit(before_hooks)
            return attempt.call(lambda: _call(connection, work))

    return _attempt.repeat(run, given, timeout)


def _call(connection: Any, work: Callable[[], _T]) -> _T:
    """`atomic` rolls back in silence if the function has caught a failed save's error, or has closed the connection."""
    failure: Error | None = None

    def remember(execute: Callable[..., Any], *statement: Any) -> Any:
        nonlocal failure
        try:
            return execute(*statement)
        except Error as error:
            failure = failure if _attempt.is_busy(failure) else error
            raise

    with connection.execute_wrapper(remember):
        result = work()
    is_unwanted = connection.needs_rollback and not getattr(connection, "is_rollback_wanted", failure is None)
    if is_unwanted or connection.closed_in_transaction or not getattr(connection.connection, "in_transaction", True):
        raise TransactionManagementError(_attempt.ROLLED_BACK) from failure
    return result


def _join(work: Callable[[], _T]) -> _T:
    """It still refuses older objects, or a `TestCase` would never find them."""
    if _attempt.current():
        return work()
    attempt = _attempt.Attempt(has_lock=True)
    try:
        with attempt.running():
            return attempt.call(work)
    finally:
        attempt.inputs.release()


@overload
def concurrent(function: Callable[_P, _T], *, using: str | None = ..., timeout: float = ...) -> Callable[_P, _T]: ...
@overload
def concurrent(*, using: str | None = ..., timeout: float = ...) -> Callable[[Callable[_P, _T]], Callable[_P, _T]]: ...
def concurrent(
    function: Callable[_P, _T] | None = None, *, using: str | None = None, timeout: float = 30.0
) -> Callable[..., Any]:
    """Decorates a view, or any other function, to be called through `transaction`. `ATOMIC_REQUESTS` leaves such a view alone."""
    if function is None:
        return functools.partial(concurrent, using=using, timeout=timeout)

    @functools.wraps(function)
    def decorated(*arguments: _P.args, **options: _P.kwargs) -> _T:
        given = functools.partial(function, *arguments, **options)
        work: Callable[[], _T] = given
        for request in arguments:
            # `isinstance` would load a lazy object, before the transaction.
            if issubclass(type(request), HttpRequest):
                work = _as_view(cast(HttpRequest, request), work)
        return _transaction(work, given, using, timeout)

    return non_atomic_requests(using)(decorated)


def _as_view(request: HttpRequest, work: Callable[[], _T]) -> Callable[[], _T]:
    """The user and the session outlive an attempt. So changing either is an error on the first call already."""
    user: Any = getattr(request, "user", None)
    was_unread = getattr(user, "_wrapped", None) is empty
    # That loads the user now, as an older object, since doing so may change the session.
    is_stored = isinstance(user, Model) and not user._state.adding

    def contents() -> str:
        return repr(dict(request.session.items())) if hasattr(request, "session") else ""

    def checked() -> _T:
        if was_unread and is_stored:
            # Under `atomic` the view would have read it inside the transaction.
            user.refresh_from_db()
        result = work()
        if contents() != before:
            raise TransactionManagementError(_objects.SESSION)
        return result

    before = contents()
    return checked
