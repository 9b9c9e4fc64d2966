"""Django's SQLite backend on Pagefold: `{"ENGINE": "pagefold.django", "NAME": "shop"}`.

`transaction` and `concurrent` run a transaction beside other writers. They work with Django's own backends too.
"""

import functools
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar, overload

from django.db.transaction import TransactionManagementError, atomic, get_connection, non_atomic_requests
from django.http import HttpRequest

from pagefold import _attempt

from . import _objects

__all__ = ["concurrent", "transaction"]

_P = ParamSpec("_P")
_T = TypeVar("_T")


def transaction(work: Callable[[], _T], *, using: str | None = None, timeout: float = 30.0) -> _T:
    """Calls `work()` in `atomic()`, beside other writers, until that commits. Returns what it returned.

    It is called again after a busy error, for up to `timeout` seconds, so it must make or load every object that it saves.
    Inside another transaction it is called once, as a part of that.
    """
    _objects.refuse_older()
    connection = get_connection(using)
    if connection.in_atomic_block or not connection.get_autocommit():
        return _join(atomic(using)(work))

    def run(attempt: _attempt.Attempt) -> _T:
        def begin(execute: Callable[..., Any], sql: str, *more: Any) -> Any:
            if attempt.db is not None or not str(sql).startswith("BEGIN"):
                return execute(sql, *more)
            with attempt.beginning():
                return execute(attempt.begin_statement(connection.connection), *more)

        with connection.execute_wrapper(begin), atomic(using):
            # The hooks after this one run once, and may save anything.
            connection.on_commit(attempt.end)
            return attempt.call(work)

    return _attempt.repeat(run, timeout)


def _join(work: Callable[[], _T]) -> _T:
    """It still refuses older objects, or a `TestCase` would never find them."""
    if _attempt.current():
        return work()
    attempt = _attempt.Attempt(has_lock=True)
    with attempt.running():
        return attempt.call(work)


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
        work: Callable[[], _T] = functools.partial(function, *arguments, **options)
        for request in arguments:
            if isinstance(request, HttpRequest):
                work = _as_view(request, work)
        return transaction(work, using=using, timeout=timeout)

    return non_atomic_requests(using)(decorated)


def _as_view(request: HttpRequest, work: Callable[[], _T]) -> Callable[[], _T]:
    """The user and the session outlive an attempt. So changing either is an error on the first call already."""
    # That loads the user now, as an older object.
    getattr(getattr(request, "user", None), "pk", None)

    def contents() -> str:
        return repr(dict(request.session.items())) if hasattr(request, "session") else ""

    def checked() -> _T:
        result = work()
        if contents() != before:
            raise TransactionManagementError(_objects.SESSION)
        return result

    before = contents()
    return checked
