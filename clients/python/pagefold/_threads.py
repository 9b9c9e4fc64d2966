"""Following the threads that an attempt starts, and the jobs that it gives to pools. They may commit after it has failed."""

import functools
import inspect
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextvars import Context, ContextVar
from types import MethodType

from ._load import unreported_commits

# For how many seconds a failed attempt waits for them.
_SETTLING = 0.2

_HELPED = "_pagefold_attempts"

# The attempts that a helper passes on to helpers of its own.
_inherited = ContextVar("pagefold_inherited_attempts", default=())


def are_real():
    """Those of gevent and eventlet take turns, so none runs while another waits for the lock."""
    return inspect.isbuiltin(threading.get_ident)


def helped():
    """The attempts that this thread is working for."""
    return getattr(threading.current_thread(), _HELPED, ())


def have_ended(helpers):
    """Each helper is a function that says whether it is still at work. One may add another before it ends."""
    deadline = time.monotonic() + _SETTLING
    while any(is_working() for is_working in helpers):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.001)
    return True


@functools.cache
def follow(under_way):
    """Python has no hook for this, so it wraps two methods. `under_way` gives the attempts of the running code."""
    plain_start, plain_submit = threading.Thread.start, ThreadPoolExecutor.submit

    def concerned():
        return {*under_way(), *(attempt for attempt in _inherited.get() if not attempt.is_over)}

    @functools.wraps(plain_start)
    def start(thread):
        if attempts := concerned():
            # Others wrap it too, as Sentry does, and expect a method.
            thread.run = MethodType(lambda _, run=thread.run: _help(attempts, run), thread)
        for attempt in attempts:
            attempt.helpers.append(thread.is_alive)
        return plain_start(thread)

    @functools.wraps(plain_submit)
    def submit(pool, job, /, *arguments, **options):
        if not (attempts := concerned()):
            return plain_submit(pool, job, *arguments, **options)
        # A thread that the pool starts for this outlives the job.
        future = Context().run(plain_submit, pool, functools.partial(_help, attempts, job), *arguments, **options)
        # Django runs an asynchronous view in such a job. That is the request itself, which waits for it.
        if sys._getframe(1).f_globals.get("__name__") != "asgiref.sync":
            for attempt in attempts:
                attempt.helpers.append(lambda: not future.done())
        return future

    threading.Thread.start, ThreadPoolExecutor.submit = start, submit


def _help(attempts, job, /, *arguments, **options):
    setattr(threading.current_thread(), _HELPED, attempts)
    commits, token = unreported_commits(False), _inherited.set(attempts)
    try:
        return job(*arguments, **options)
    finally:
        if unreported_commits(False) != commits:
            for attempt in attempts:
                attempt.has_saved = True
        setattr(threading.current_thread(), _HELPED, ())
        _inherited.reset(token)
