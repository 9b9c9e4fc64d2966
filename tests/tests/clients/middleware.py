"""A request whose transaction lost is served again, but only while that is safe."""

import asyncio
import io
import logging
import sqlite3
import unittest

import django
import sqlalchemy
from django.conf import settings
from django.core.files.uploadedfile import SimpleUploadedFile
from django.db import connection, connections, transaction
from django.http import HttpResponse
from django.test import AsyncClient, Client
from django.urls import path

import pagefold
import pagefold.sqlalchemy

settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={
        "default": {"ENGINE": "pagefold.django", "NAME": "requests"},
        "local": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
    },
    MIDDLEWARE=[
        "pagefold.django.middleware.RetryMiddleware",
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
        f"{__name__}.afterwards",
    ],
    ROOT_URLCONF=__name__,
    SECRET_KEY="for a test",
    SESSION_ENGINE="django.contrib.sessions.backends.signed_cookies",
)
django.setup()

from django.contrib import messages

from pagefold.django.middleware import RetryMiddleware, never_retry

rival = pagefold.connect("requests", isolation_level=None, timeout=60, check_same_thread=False)
rival.executescript("CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE log(line)")
urlpatterns = []


def afterwards(get_response):
    def middleware(request):
        response = get_response(request)
        getattr(request, "afterwards", lambda: None)()
        return response

    return middleware


def execute(sql):
    return connection.cursor().execute(sql)


class Case(unittest.TestCase):
    def setUp(self):
        rival.executescript("UPDATE counter SET n = 0; DELETE FROM log")
        self.attempts = 0

    def add_one_and_lose_twice(self, execute):
        [(n,)] = execute("SELECT n FROM counter").fetchall()
        self.attempts += 1
        if self.attempts <= 2:
            rival.execute("UPDATE counter SET n = n + 10")
        execute(f"UPDATE counter SET n = {n + 1}")

    def assert_ended(self, count, attempts, lines=0):
        [found] = rival.execute("SELECT n, (SELECT count(*) FROM log) FROM counter")
        self.assertEqual((*found, self.attempts), (count, lines, attempts))


class Django(Case):
    def serve(self, view, data=None, post=None):
        urlpatterns[:] = [path("", view)]
        return (post or Client(raise_request_exception=False).post)("/", data)

    def work(self):
        with transaction.atomic():
            self.add_one_and_lose_twice(execute)

    def test_a_request_is_served_again_from_its_start_and_no_error_is_logged(self):
        hooks = []

        @transaction.atomic
        def view(request):
            messages.info(request, "Saved.")
            request.session["visits"] = request.session.get("visits", 0) + 1
            transaction.on_commit(lambda: hooks.append(1))
            self.add_one_and_lose_twice(execute)
            seen = request.POST["word"], request.FILES["file"].read(), request.session["visits"]
            return HttpResponse(repr((*seen, len(messages.get_messages(request)))))

        with self.assertNoLogs("django.request"):
            response = self.serve(view, {"word": "hello", "file": SimpleUploadedFile("a", b"bytes")})
        self.assertEqual((response.content, hooks), (b"('hello', b'bytes', 1, 1)", [1]))
        self.assert_ended(21, attempts=3)

    def test_so_is_one_with_a_long_body(self):
        def view(request):
            size = len(request.FILES["file"].read())
            self.work()
            return HttpResponse(size)

        self.assertEqual(self.serve(view, {"file": SimpleUploadedFile("a", bytes(5_000_000))}).content, b"5000000")
        self.assert_ended(21, attempts=3)

    def test_so_is_one_whose_body_is_read_whole(self):
        def view(request):
            body = request.body
            self.work()
            return HttpResponse(body)

        post = lambda path, data: Client().post(path, data, "application/json")
        self.assertEqual(self.serve(view, "[1]", post).content, b"[1]")
        self.assert_ended(21, attempts=3)

    def test_so_is_one_under_asgi(self):
        def view(request):
            self.work()
            return HttpResponse(request.POST["word"])

        post = lambda *arguments: asyncio.run(AsyncClient().post(*arguments))
        self.assertEqual(self.serve(view, {"word": "hello"}, post).content, b"hello")
        self.assert_ended(21, attempts=3)

    def test_so_is_one_that_lost_in_other_middleware(self):
        def view(request):
            request.afterwards = self.work
            return HttpResponse()

        self.assertEqual(self.serve(view).status_code, 200)
        self.assert_ended(21, attempts=3)

    def test_a_request_that_cannot_be_repeated_takes_the_lock_and_is_not_left_half_done(self):
        hasty = pagefold.connect("requests", isolation_level=None, timeout=0.1)

        def view_after(effect):
            def view(request):
                self.attempts += 1
                effect()
                with transaction.atomic():
                    self.assertRaises(sqlite3.OperationalError, hasty.execute, "UPDATE counter SET n = 10")
                    execute("UPDATE counter SET n = n + 1")
                return HttpResponse()

            return view

        insert = lambda: execute("INSERT INTO log VALUES (1)")
        for view, lines in [
            (view_after(insert), 1),
            (view_after(transaction.atomic(insert)), 1),
            (view_after(pagefold.retry(transaction.atomic(insert))), 1),
            (view_after(lambda: connections["local"].cursor().execute("CREATE TABLE t(a)")), 0),
            (view_after(pagefold.note_effects), 0),
            (never_retry(view_after(lambda: None)), 0),
        ]:
            self.setUp()
            self.assertEqual(self.serve(view).status_code, 200)
            self.assert_ended(1, attempts=1, lines=lines)

    def test_a_busy_error_after_a_commit_is_reported(self):
        def view(request):
            self.attempts += 1
            execute("INSERT INTO log VALUES (1)")
            rival.execute("BEGIN EXCLUSIVE")
            try:
                execute("PRAGMA busy_timeout = 100")
                execute("UPDATE counter SET n = 1")
            finally:
                execute("PRAGMA busy_timeout = 5000")
                rival.execute("ROLLBACK")

        self.assertEqual(self.serve(view).status_code, 500)
        self.assert_ended(0, attempts=1, lines=1)

    def test_another_error_is_not_retried(self):
        def view(request):
            self.attempts += 1
            execute("SELECT * FROM missing")

        self.assertEqual(self.serve(view).status_code, 500)
        self.assert_ended(0, attempts=1)

    def test_it_gives_up_at_its_timeout(self):
        self.addCleanup(setattr, RetryMiddleware, "timeout", RetryMiddleware.timeout)
        RetryMiddleware.timeout = 0
        self.assertEqual(self.serve(lambda request: self.work()).status_code, 500)
        self.assert_ended(10, attempts=1)


class SQLAlchemy(Case):
    engine = sqlalchemy.create_engine("sqlite+pagefold:///requests")

    def serve(self, before=lambda: None, makes_error_page=True, teardown=lambda: None, headers=None):
        """The statuses that the server was given, and the body."""

        def application(environ, start_response):
            try:
                body = environ["wsgi.input"].read()
                before()
                with self.engine.begin() as db:
                    self.add_one_and_lose_twice(db.exec_driver_sql)
                status = "200 OK"
            except sqlalchemy.exc.OperationalError:
                if not makes_error_page:
                    raise
                status = "500 Internal Server Error"
            start_response(status, [])
            teardown()
            return [body]

        statuses, environ = [], {"wsgi.input": io.BytesIO(b"hello"), **(headers or {"CONTENT_LENGTH": "5"})}
        body = pagefold.sqlalchemy.RetryMiddleware(application)(environ, lambda it, _: statuses.append(it))
        return *statuses, *body

    def test_a_request_is_served_again_with_its_body(self):
        for options in {}, {"makes_error_page": False}, {"headers": {"wsgi.input_terminated": True}}:
            self.setUp()
            self.assertEqual(self.serve(**options), ("200 OK", b"hello"))
            self.assert_ended(21, attempts=3)

    def test_a_request_that_has_saved_something_anywhere_is_not(self):
        def write(engine, sql):
            with engine.begin() as db:
                db.exec_driver_sql(sql)

        for engine, sql, lines in [
            (self.engine, "INSERT INTO log VALUES (1)", 1),
            (self.engine.execution_options(isolation_level="AUTOCOMMIT"), "INSERT INTO log VALUES (1)", 1),
            (sqlalchemy.create_engine("sqlite://"), "CREATE TABLE t(a)", 0),
        ]:
            self.setUp()
            self.assertEqual(self.serve(lambda: write(engine, sql))[0], "500 Internal Server Error")
            self.assert_ended(10, attempts=1, lines=lines)

        self.setUp()
        response = self.serve(teardown=lambda: write(self.engine, "INSERT INTO log VALUES (1)"))
        self.assertEqual(response, ("500 Internal Server Error", b"hello"))
        self.assert_ended(10, attempts=1, lines=1)


logging.getLogger("django.request").addHandler(logging.NullHandler())
unittest.main()
