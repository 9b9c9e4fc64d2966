"""Noticing what a transaction's function has saved by way of a thread that it starts, or a job that it gives to a pool."""

import functools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import Context, ContextVar
from types import MethodType
from typing import Any

from ._load import work_for

# For how many seconds a failed attempt waits for them.
_SETTLING = 0.2


class Helpers:
    """The threads and jobs of one attempt, and theirs."""

    def __init__(self) -> None:
        self.are_working: list[Callable[[], bool]] = []
        self.have_saved = self.is_over = False
        #: By this number the attempt's lock gives way to their writes.
        self.offer = 0
        self.database: str | None = None
        self.connection: object = None
        #: What the attempt reads under its lock.
        self.version = 0
        #: The function waits for a thread, and so perhaps for one of these.
        self.is_awaited = self.is_starting = self.was_awaited = False
        #: The databases whose present they have read.
        self.have_read: set[str | None] = set()
        #: Those of which they or the function have taken a snapshot, on any connection, whether to read or to write.
        self.have_seen: set[str] = set()

    def have_saved_nothing(self) -> bool:
        deadline = time.monotonic() + _SETTLING
        while any(is_working() for is_working in self.are_working):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.001)
        return not self.have_saved


# Those of which the running code is one.
_joined: ContextVar[tuple[Helpers, ...]] = ContextVar("pagefold_helpers", default=())


def joined() -> list[Helpers]:
    """Those of the functions under way that the running code works for."""
    return [it for it in _joined.get() if not it.is_over]


def note_saved() -> None:
    for helpers in _joined.get():
        helpers.have_saved = True


@functools.cache
def follow(under_way: Callable[[], list[Helpers]], count_commits: Callable[[], None]) -> None:
    """Python has no hook for this, so it wraps four methods. They do nothing more outside a transaction's function."""
    plain_start, plain_submit = threading.Thread.start, ThreadPoolExecutor.submit

    def concerned() -> tuple[Helpers, ...]:
        return (*under_way(), *(it for it in _joined.get() if not it.is_over))

    def help_with(groups: tuple[Helpers, ...], job: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
        count_commits()
        token = _joined.set(groups)
        work_for([it.offer for it in groups])
        try:
            return job(*arguments, **options)
        finally:
            count_commits()
            _joined.reset(token)
            work_for([it.offer for it in _joined.get()])

    @functools.wraps(plain_start)
    def start(thread: threading.Thread) -> None:
        if groups := concerned():
            # Others wrap it too, as Sentry does, and expect a method.
            thread.run = MethodType(lambda _, run=thread.run: help_with(groups, run), thread)  # type: ignore[method-assign]
        for helpers in groups:
            helpers.are_working.append(thread.is_alive)
        own = under_way()
        for helpers in own:
            helpers.is_starting = True
        try:
            plain_start(thread)
        finally:
            for helpers in own:
                helpers.is_starting = False

    def noting(plain_wait: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(plain_wait)
        def wait(*arguments: Any, **options: Any) -> Any:
            own = under_way()
            for helpers in own:
                helpers.is_awaited = not helpers.is_starting
                helpers.was_awaited |= helpers.is_awaited
            try:
                return plain_wait(*arguments, **options)
            finally:
                for helpers in own:
                    helpers.is_awaited = False

        return wait

    def submit(pool: ThreadPoolExecutor, job: Callable[..., Any], /, *arguments: Any, **options: Any) -> Future[Any]:
        if not (groups := concerned()):
            return plain_submit(pool, job, *arguments, **options)
        # A thread that the pool starts for this outlives the job.
        future = Context().run(plain_submit, pool, functools.partial(help_with, groups, job), *arguments, **options)
        for helpers in groups:
            helpers.are_working.append(lambda: not future.done())
        return future

    threading.Thread.start, ThreadPoolExecutor.submit = start, submit  # type: ignore[method-assign, assignment]
    threading.Thread.join = noting(threading.Thread.join)  # type: ignore[method-assign]
    threading.Condition.wait = noting(threading.Condition.wait)  # type: ignore[method-assign]
