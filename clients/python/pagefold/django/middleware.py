"""Serves a request again if its transaction lost a conflict and nothing of it was saved.

    MIDDLEWARE = ["pagefold.django.middleware.RetryMiddleware", ...]

Once a request has saved something it can't be repeated. Its later transactions then take the exclusive lock,
so that they can't lose and leave it half done. So does one that is open already, or else the request begins again.
"""

import functools
from contextlib import ExitStack

from asgiref.sync import iscoroutinefunction
from django.core.exceptions import ImproperlyConfigured
from django.core.handlers.wsgi import LimitedStream
from django.db import connections
from django.http import HttpRequest

from pagefold import _attempt

from .base import DatabaseWrapper


def never_retry(view):
    """Decorates a view that does something outside the database before it commits, such as sending mail.

    Its transactions take the exclusive lock instead.
    """

    def plain(*arguments, **options):
        _attempt.note_effects()
        return view(*arguments, **options)

    async def awaited(*arguments, **options):
        _attempt.note_effects()
        return await view(*arguments, **options)

    marked = functools.wraps(view)(awaited if iscoroutinefunction(view) else plain)
    # Where the middleware can see this, it acts before ATOMIC_REQUESTS begins a transaction, which saves a restart.
    marked.pagefold_never_retry = True
    return marked


class _Repeat(BaseException):
    """Django would log an `Exception`, and the other middleware would act on its error page."""


# Gains writers side by side with no change to the views: Django's admin took 0.8 s with it and 2.8 s under
# the lock, and Wagtail 27 s against 29, in single runs. Off until it is listed, since it would repeat a
# view's effects outside the database. List it with writers=many, once such views have `never_retry`. See
# journal/unchanged-programs.md.
class RetryMiddleware:
    """It must be the first, since a request is repeated with all that the others have done to it undone."""

    #: For how many seconds a request is repeated.
    timeout = 10.0

    def __init__(self, get_response):
        self.get_response = get_response

    def __call__(self, request):
        if hasattr(request, "session") or request._read_started:
            raise ImproperlyConfigured("Pagefold's RetryMiddleware must be the first in MIDDLEWARE")
        body, rewind = _keep(request)
        for attempt in _attempt.attempts(self.timeout, is_request=True):
            rewind()
            request._pagefold_attempt = attempt
            try:
                with attempt, _watch_other_databases():
                    response = self.get_response(request)
                if attempt.is_restarting:
                    continue
                # A busy error in other middleware is a 500 by now, or a 400 if it came from saving a session.
                has_failed = response.status_code == 400 or response.status_code >= 500
                if not (has_failed and attempt.should_repeat()):
                    response._resource_closers.append(body.close)
                    return response
            except _Repeat:
                pass

    def process_view(self, request, view, arguments, options):
        if getattr(view, "pagefold_never_retry", False):
            _attempt.note_effects()

    def process_exception(self, request, exception):
        if request._pagefold_attempt.should_repeat():
            raise _Repeat


def _keep(request):
    """Returns the request's body, and a function that makes the request as it is now."""
    attributes, headers = dict(vars(request)), dict(request.META)
    # Not `request.body`, after which a view could no longer choose its handlers for uploads.
    body = _attempt.spool(request)
    length = body.tell()

    def rewind():
        HttpRequest.close(request)
        body.seek(0)
        vars(request).clear()
        # Django closes the stream once it has read it whole.
        vars(request).update(attributes, _stream=LimitedStream(body, length))
        request.META.clear()
        request.META.update(headers)

    return body, rewind


def _watch_other_databases():
    def note_write(execute, sql, *more):
        if _attempt.is_write(str(sql)):
            _attempt.note_write()
        return execute(sql, *more)

    wrappers = ExitStack()
    for connection in connections.all():
        if not isinstance(connection, DatabaseWrapper):
            wrappers.enter_context(connection.execute_wrapper(note_write))
    return wrappers
