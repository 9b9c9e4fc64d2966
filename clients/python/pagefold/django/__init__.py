"""Django's SQLite backend on Pagefold: `{"ENGINE": "pagefold.django.sqlite3", "NAME": "shop"}`.

`transaction` and `concurrent` run a function as one transaction. They work with Django's own backends too.
"""

import functools
import sys
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, ParamSpec, TypeVar, cast, overload

from django.db import Error
from django.db.transaction import TransactionManagementError, atomic, get_connection, non_atomic_requests
from django.http import HttpRequest

from pagefold import _attempt, _autocommit, _locking

from . import _objects, _users

__all__ = ["concurrent", "transaction"]

_P = ParamSpec("_P")
_T = TypeVar("_T")


def transaction(work: Callable[[], _T], *, using: str | None = None, timeout: float = 30.0, repeatable: bool = False) -> _T:
    """Calls `work()` in `atomic()`, and commits. Returns what it returned. It must make or load every object that it saves.

    It waits up to `timeout` seconds for the lock, and is called once. One that is `repeatable` runs beside other writers, and is
    called again after a busy error. It must change nothing but the database, and use up none of its inputs.
    Inside another transaction it is called once, as a part of that.
    """
    _objects.refuse_older()
    connection = get_connection(using)
    if connection.in_atomic_block or not connection.get_autocommit():
        return _join(atomic(using)(lambda: _call(connection, work)))

    def run(attempt: _attempt.Attempt) -> _T:
        def begin(execute: Callable[..., Any], sql: str, *more: Any) -> Any:
            if attempt.db is not None or not str(sql).startswith("BEGIN"):
                return execute(sql, *more)
            _autocommit.refuse_in_django(connection.connection)
            return attempt.begin(connection.connection, lambda statement: execute(statement, *more))

        def before_hooks() -> None:
            """They run once, and may save anything. Nobody repeats them, so their transactions take the lock."""
            attempt.end()
            hooks.enter_context(_locking.naming("locked"))

        with ExitStack() as hooks, connection.execute_wrapper(begin), atomic(using):
            connection.on_commit(before_hooks)
            return attempt.call(lambda: _call(connection, work))

    return _attempt.transact(run, timeout, repeatable)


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
    with attempt.running():
        return attempt.call(work)


@overload
def concurrent(
    function: Callable[_P, _T], *, using: str | None = ..., timeout: float = ..., repeatable: bool = ...
) -> Callable[_P, _T]: ...
@overload
def concurrent(
    *, using: str | None = ..., timeout: float = ..., repeatable: bool = ...
) -> Callable[[Callable[_P, _T]], Callable[_P, _T]]: ...
def concurrent(
    function: Callable[_P, _T] | None = None, *, using: str | None = None, timeout: float = 30.0, repeatable: bool = False
) -> Callable[..., Any]:
    """Decorates a view, or any other function, to be called through `transaction`. `ATOMIC_REQUESTS` leaves such a view alone."""
    if function is None:
        return functools.partial(concurrent, using=using, timeout=timeout, repeatable=repeatable)
    _users.listen_to_saves()

    @functools.wraps(function)
    def decorated(*arguments: _P.args, **options: _P.kwargs) -> _T:
        work: Callable[[], _T] = functools.partial(function, *arguments, **options)
        for request in filter(_is_request, arguments):
            work = _as_view(cast(HttpRequest, request), work, repeatable)
        return transaction(work, using=using, timeout=timeout, repeatable=repeatable)

    return non_atomic_requests(using)(decorated)


def _is_request(it: object) -> bool:
    """`isinstance` would load a lazy object, before the transaction."""
    rest_framework = sys.modules.get("rest_framework.request")
    return issubclass(type(it), (HttpRequest, getattr(rest_framework, "Request", HttpRequest)))


def _as_view(request: HttpRequest, work: Callable[[], _T], is_repeatable: bool) -> Callable[[], _T]:
    """The user and the session outlive an attempt. So a repeatable view that changes either fails on its first call already."""
    # That loads the user now, as an older object, since doing so may change the session.
    user = _users.stored_user(request)
    put_back = _users.keep(user, set()) if user is not None and is_repeatable else None

    def contents() -> str:
        return repr(dict(request.session.items())) if is_repeatable and hasattr(request, "session") else ""

    def checked() -> _T:
        if put_back:
            put_back()
        if user is not None:
            _users.refresh(user, set())
        result = work()
        if contents() != before:
            raise TransactionManagementError(_objects.SESSION)
        return result

    before = contents()
    return checked
