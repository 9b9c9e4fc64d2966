"""A request whose transaction lost is served again, but only while that is safe."""

import asyncio
import contextlib
import contextvars
import io
import logging
import multiprocessing
import sqlite3
import threading
import time
import unittest
import unittest.mock
from concurrent.futures import ThreadPoolExecutor

import django
import sqlalchemy
from asgiref.sync import sync_to_async
from django.conf import settings
from django.core.files.uploadedfile import SimpleUploadedFile
from django.db import connections, transaction
from django.http import HttpResponse, StreamingHttpResponse
from django.test import AsyncClient, Client
from django.urls import path
from django.utils.decorators import method_decorator
from django.views import View
from sqlalchemy.orm import DeclarativeBase, Session, mapped_column

import pagefold
import pagefold.sqlalchemy

settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={
        "default": {"ENGINE": "pagefold.django", "NAME": "requests"},
        "ledger": {"ENGINE": "pagefold.django", "NAME": "ledger"},
        "again": {"ENGINE": "pagefold.django", "NAME": "requests"},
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
hasty = pagefold.connect("requests", isolation_level=None, timeout=0.1, check_same_thread=False)
ledger = pagefold.connect("ledger", isolation_level=None, check_same_thread=False)
ledger.execute("CREATE TABLE payment(x)")
urlpatterns = []


def run_as_rival(sql):
    rival.execute(sql)


# A commit of this process might be the request's own.
another_server = multiprocessing.get_context("fork").Pool(1)


def elsewhere(sql):
    another_server.apply(run_as_rival, [sql])


def is_locked():
    try:
        hasty.executescript("BEGIN EXCLUSIVE; ROLLBACK")
    except sqlite3.OperationalError:
        return True
    return False


def afterwards(get_response):
    def middleware(request):
        response = get_response(request)
        getattr(request, "afterwards", lambda: None)()
        return response

    return middleware


def execute(sql, alias="default"):
    return connections[alias].cursor().execute(sql)


def payments():
    return ledger.execute("SELECT count(*) FROM payment").fetchall()[0][0]


class Case(unittest.TestCase):
    def setUp(self):
        rival.executescript("UPDATE counter SET n = 0; DELETE FROM log")
        ledger.execute("DELETE FROM payment")
        self.attempts = 0
        self.hold_locks_for(600)
        pagefold._early._TRIAL_WAIT = 600_000

    def hold_locks_for(self, seconds):
        pagefold._attempt._LONGEST_HOLD = seconds

    def add_one_under_the_lock(self, execute):
        [(n,)] = execute("SELECT n FROM counter").fetchall()
        self.attempts += 1
        self.assertRaises(sqlite3.OperationalError, hasty.execute, "UPDATE counter SET n = 10")
        execute(f"UPDATE counter SET n = {n + 1}")

    def add_one_and_lose_twice(self, execute):
        [(n,)] = execute("SELECT n FROM counter").fetchall()
        self.attempts += 1
        if self.attempts <= 2:
            elsewhere("UPDATE counter SET n = n + 10")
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

    def lone_write_that_loses_once(self, sql, **options):
        def overtake():
            self.attempts += 1
            if self.attempts == 1:
                elsewhere("UPDATE counter SET n = n + 10")
            return 1

        def view(request):
            execute("INSERT INTO log VALUES (1)")
            connections["default"].connection.create_function("overtake", 1, lambda _: overtake(), **options)
            return HttpResponse(repr(execute(sql).fetchall()))

        self.setUp()
        with contextlib.closing(connections["default"]):
            return self.serve(view)

    def test_nor_is_one_whose_write_outside_a_transaction_calls_a_function(self):
        response = self.lone_write_that_loses_once("UPDATE counter SET n = n + overtake(n)", deterministic=True)
        self.assertEqual(response.status_code, 200)
        self.assert_ended(11, attempts=2, lines=1)

    def test_but_a_function_that_may_have_effects_is_not_called_twice(self):
        self.assertEqual(self.lone_write_that_loses_once("UPDATE counter SET n = n + overtake(n)").status_code, 500)
        self.assert_ended(10, attempts=1, lines=1)

    def stream_after_a_write(self, body):
        return self.serve(lambda request: (execute("INSERT INTO log VALUES (1)"), StreamingHttpResponse(body()))[1])

    def test_a_slow_download_does_not_keep_writers_out(self):
        def body():
            with transaction.atomic():
                execute("INSERT INTO log VALUES (2)")
                yield b"line"

        for _ in self.stream_after_a_write(body):
            elsewhere("UPDATE counter SET n = n + 10")
        self.assert_ended(10, attempts=0, lines=2)

    def test_a_streamed_body_keeps_a_lock_that_it_has_asked_for(self):
        def body():
            with transaction.atomic():
                execute("SELECT n FROM counter").fetchall()
                yield b"line"
                self.add_one_under_the_lock(execute)

        db = connections["default"]
        db.close()
        with contextlib.closing(db), unittest.mock.patch.dict(db.settings_dict["OPTIONS"], transaction_mode="IMMEDIATE"):
            with unittest.mock.patch.object(db, "uri", lambda name: pagefold.uri(name, writers="one")):
                list(self.stream_after_a_write(body))
        self.assert_ended(1, attempts=1, lines=1)

    def make_requests_atomic(self, *aliases):
        for alias in aliases:
            connections.settings[alias]["ATOMIC_REQUESTS"] = True
            self.addCleanup(connections.settings[alias].update, ATOMIC_REQUESTS=False)

    def test_never_retry_holds_wherever_it_is_put(self):
        def buy(*_):
            with transaction.atomic():
                self.add_one_under_the_lock(execute)
            return HttpResponse()

        async def buy_later(request):
            return await sync_to_async(buy)()

        class Method(View):
            post = never_retry(buy)

        @method_decorator(never_retry, name="post")
        class Decorated(View):
            post = buy

        views = [Method.as_view(), Decorated.as_view(), lambda request: never_retry(buy)()]
        self.assert_each_is_served_once([*views, never_retry(buy_later)])
        self.make_requests_atomic("default")
        self.assert_each_is_served_once(views)

    def assert_each_is_served_once(self, views):
        for view in views:
            self.setUp()
            self.assertEqual(self.serve(view).status_code, 200)
            self.assert_ended(1, attempts=1)

    def test_a_request_whose_first_effect_comes_inside_a_transaction_is_not_left_half_done(self):
        pay = lambda: execute("INSERT INTO payment VALUES (1)", "ledger")

        def pay_and_catch_everything():
            with contextlib.suppress(BaseException):
                pay()
            pay_again = connections["local"].cursor().execute
            pay_again("CREATE TABLE IF NOT EXISTS caught(a)")

        self.make_requests_atomic("default")
        for effect in [
            pay,
            pay_and_catch_everything,
            transaction.atomic("ledger")(pay),
            pagefold.retry(transaction.atomic("ledger")(pay)),
            lambda: pagefold.transaction(ledger, lambda: ledger.execute("INSERT INTO payment VALUES (1)")),
            lambda: (pagefold.note_effects(), ledger.execute("INSERT INTO payment VALUES (1)")),
        ]:

            def view(request):
                execute("INSERT INTO log VALUES (1)")
                effect()
                self.add_one_under_the_lock(execute)
                return HttpResponse()

            self.setUp()
            self.assertEqual((self.serve(view).status_code, payments()), (200, 1))
            self.assert_ended(1, attempts=1, lines=1)

    def test_a_request_that_is_overtaken_before_its_first_effect_begins_again_under_the_lock(self):
        @transaction.atomic
        def view(request):
            [(n,)] = execute("SELECT n FROM counter").fetchall()
            if n == 0:
                elsewhere("UPDATE counter SET n = 10")
            execute("INSERT INTO payment VALUES (1)", "ledger")
            self.add_one_under_the_lock(execute)
            return HttpResponse()

        self.assertEqual((self.serve(view).status_code, payments()), (200, 1))
        self.assert_ended(11, attempts=1)

    def overtaken(self):
        self.attempts += 1
        if execute("SELECT n FROM counter").fetchall() == [(0,)]:
            elsewhere("UPDATE counter SET n = 10")

    def test_so_does_an_asynchronous_one(self):
        work = transaction.atomic(lambda: (self.overtaken(), pagefold.note_effects(), self.assertTrue(is_locked())))

        async def view(request):
            await sync_to_async(work)()
            return HttpResponse()

        self.assertEqual(self.serve(view).status_code, 200)
        self.assert_ended(10, attempts=2)

    def test_and_one_whose_other_task_has_lost(self):
        @sync_to_async
        @transaction.atomic
        def add():
            [(n,)] = execute("SELECT n FROM counter").fetchall()
            self.attempts += 1
            if self.attempts == 1:
                elsewhere("UPDATE counter SET n = n + 10")
            execute(f"UPDATE counter SET n = {n + 1}")

        async def together(request):
            for error in filter(None, await asyncio.gather(add(), add(), return_exceptions=True)):
                raise error
            return HttpResponse()

        async def tries_again_itself(request):
            with contextlib.suppress(django.db.OperationalError):
                await add()
            await add()
            return HttpResponse()

        for view, count, attempts in (together, 12, 4), (tries_again_itself, 11, 2):
            self.setUp()
            self.assertEqual(self.serve(view).status_code, 200)
            self.assert_ended(count, attempts)

    def test_it_does_not_begin_again_while_a_job_of_its_own_may_still_commit(self):
        answered = threading.Event()

        @transaction.atomic
        def view(request):
            self.overtaken()
            pool.submit(lambda: answered.wait() and ledger.execute("INSERT INTO payment VALUES (1)"))
            pagefold.note_effects()
            return HttpResponse()

        with ThreadPoolExecutor(1) as pool:
            response = self.serve(view)
            answered.set()
        self.assertEqual((response.status_code, payments()), (200, 1))

    def test_nor_if_it_has_saved_something_as_it_unwound(self):
        def view(request):
            try:
                with transaction.atomic():
                    self.overtaken()
                    pagefold.note_effects()
            finally:
                ledger.execute("INSERT INTO payment VALUES (1)")
            return HttpResponse()

        self.assertEqual((self.serve(view).status_code, payments()), (500, 1))

    def test_one_that_cannot_begin_again_has_no_effect_once_it_is_sure_to_lose(self):
        def view_beside(sql):
            @transaction.atomic
            def view(request):
                [(n,)] = execute("SELECT n FROM counter").fetchall()
                rival.execute(sql)
                execute(f"UPDATE counter SET n = {n + 1}")
                with transaction.atomic("ledger"):
                    execute("INSERT INTO payment VALUES (1)", "ledger")
                return HttpResponse()

            return view

        self.assertEqual((self.serve(view_beside("UPDATE counter SET n = 10")).status_code, payments()), (500, 0))
        self.assertEqual((self.serve(view_beside("INSERT INTO log VALUES (1)")).status_code, payments()), (200, 1))
        self.assert_ended(11, attempts=0, lines=1)

    def test_a_request_that_is_atomic_on_two_databases_takes_the_lock_only_if_it_writes_both(self):
        self.make_requests_atomic("default", "ledger")
        pay = lambda: execute("INSERT INTO payment VALUES (1)", "ledger")
        add = lambda: execute("UPDATE counter SET n = n + 1")

        def view_of(*steps):
            def view(request):
                self.attempts += 1
                for step in steps:
                    step()
                return HttpResponse()

            return view

        for steps, paid, added, attempts in ([], 0, 0, 1), ([pay], 1, 0, 1), ([add], 0, 1, 1), ([pay, add], 1, 1, 1):
            self.setUp()
            self.assertEqual((self.serve(view_of(*steps)).status_code, payments()), (200, paid))
            self.assert_ended(added, attempts)

        self.setUp()
        self.assertEqual(self.serve(lambda request: self.work() or HttpResponse()).status_code, 200)
        self.assert_ended(21, attempts=3)

    def test_a_request_does_not_lock_out_its_own_second_connection(self):
        @transaction.atomic
        def view(request):
            self.attempts += 1
            execute("INSERT INTO log VALUES (1)", "again")
            return HttpResponse()

        self.assertEqual(self.serve(view).status_code, 200)
        self.assert_ended(0, attempts=1, lines=1)
        self.assertEqual(self.serve(never_retry(view)).status_code, 200)
        self.assert_ended(0, attempts=2, lines=2)

    def test_a_commit_on_a_bare_connection_is_not_repeated(self):
        pay = lambda: ledger.execute("INSERT INTO payment VALUES (1)")
        log = lambda: rival.execute("INSERT INTO log VALUES (1)")
        for save, paid, lines in (pay, 1, 0), (log, 0, 1):

            @transaction.atomic
            def view(request):
                save()
                self.work()

            self.setUp()
            self.assertEqual((self.serve(view).status_code, payments()), (500, paid))
            self.assert_ended(10, attempts=1, lines=lines)

    def test_a_request_is_not_served_again_while_a_thread_or_a_job_of_its_own_may_still_commit(self):
        def in_thread(job):
            thread = threading.Thread(target=job)
            thread.start()
            return thread.join

        pay = lambda: answered.wait() and ledger.execute("INSERT INTO payment VALUES (1)")
        with ThreadPoolExecutor(1) as pool:
            for start in in_thread, lambda job: pool.submit(job).result:
                self.setUp()
                answered, waits = threading.Event(), []
                response = self.serve(lambda request: waits.append(start(pay)) or self.work() or HttpResponse())
                answered.set()
                for wait in waits:
                    wait()
                self.assertEqual((response.status_code, payments()), (500, 1))

            self.setUp()
            self.assertEqual(self.serve(lambda request: pool.submit(int).result() or self.work() or HttpResponse()).status_code, 200)
            self.assert_ended(21, attempts=3)

    def test_a_request_is_not_served_again_if_a_thread_may_have_saved_something_for_it(self):
        def view(request):
            with transaction.atomic():
                pool.submit(execute, "INSERT INTO log VALUES (1)").result()
                self.work()

        with ThreadPoolExecutor(1) as pool:
            self.assertEqual(self.serve(view).status_code, 500)
        self.assert_ended(10, attempts=1, lines=1)

    def test_a_request_is_served_again_though_another_has_saved_a_row_with_returning(self):
        def view(request):
            if "other" in request.POST:
                # As `Model.save` does. It commits as the row is fetched, or as the cursor is closed.
                for finish in "fetchone", "fetchmany", "fetchall", "close":
                    with connections["default"].cursor() as cursor:
                        getattr(cursor.execute("INSERT INTO log VALUES (1) RETURNING rowid"), finish)()
                return HttpResponse()
            with transaction.atomic():
                if self.attempts == 0:
                    other = contextvars.Context().run(pool.submit, Client().post, "/", {"other": 1})
                    self.assertEqual(other.result().status_code, 200)
                self.add_one_and_lose_twice(execute)
            return HttpResponse()

        with ThreadPoolExecutor(1) as pool:
            self.assertEqual(self.serve(view).status_code, 200)
        self.assert_ended(21, attempts=3, lines=4)

    def test_a_request_takes_the_lock_once_a_thread_may_have_saved_something_for_it(self):
        def view(request):
            pool.submit(execute, "INSERT INTO log VALUES (1)").result()
            with transaction.atomic():
                self.add_one_under_the_lock(execute)
            return HttpResponse()

        with ThreadPoolExecutor(1) as pool:
            self.assertEqual(self.serve(view).status_code, 200)
        self.assert_ended(1, attempts=1, lines=1)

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


class Model(DeclarativeBase):
    pass


class Line(Model):
    __tablename__ = "log"
    rowid = mapped_column(sqlalchemy.Integer, primary_key=True)
    line = mapped_column(sqlalchemy.Integer)


class SQLAlchemy(Case):
    engine = sqlalchemy.create_engine("sqlite+pagefold:///requests")
    hasty_engine = sqlalchemy.create_engine("sqlite+pagefold:///requests?timeout=0.1")

    def work(self):
        with self.engine.connect() as db:
            self.add_one_and_lose_twice(db.exec_driver_sql)
            db.commit()

    def be_busy(self):
        """Fails as a request that has saved something still can: for want of the lock."""
        self.attempts += 1
        rival.execute("BEGIN EXCLUSIVE")
        try:
            with self.hasty_engine.begin() as db:
                db.exec_driver_sql("UPDATE counter SET n = 1")
        finally:
            rival.execute("ROLLBACK")

    def serve(self, before=lambda: None, makes_error_page=True, teardown=lambda: None, headers=None, work=None):
        """The statuses that the server was given, and the body."""

        def application(environ, start_response):
            try:
                body = environ["wsgi.input"].read()
                before()
                (work or self.work)()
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

    def test_a_request_that_could_not_get_the_lock_is_served_again(self):
        self.assertEqual(self.serve(work=lambda: self.attempts or self.be_busy())[0], "200 OK")

    def test_a_request_that_has_saved_something_anywhere_is_not_served_again(self):
        def write(engine, sql):
            with engine.begin() as db:
                db.exec_driver_sql(sql)

        for engine, sql, lines in [
            (self.engine, "INSERT INTO log VALUES (1)", 1),
            (self.engine.execution_options(isolation_level="AUTOCOMMIT"), "INSERT INTO log VALUES (1)", 1),
            (sqlalchemy.create_engine("sqlite://"), "CREATE TABLE t(a)", 0),
        ]:
            self.setUp()
            self.assertEqual(self.serve(lambda: write(engine, sql), work=self.be_busy)[0], "500 Internal Server Error")
            self.assert_ended(0, attempts=1, lines=lines)

        self.setUp()
        response = self.serve(teardown=lambda: write(self.engine, "INSERT INTO log VALUES (1)"))
        self.assertEqual(response, ("500 Internal Server Error", b"hello"))
        self.assert_ended(10, attempts=1, lines=1)

    def test_a_request_that_cannot_be_repeated_takes_the_lock_and_is_not_left_half_done(self):
        other = sqlalchemy.create_engine("sqlite+pagefold:///ledger")

        def pay():
            with other.begin() as db:
                db.exec_driver_sql("INSERT INTO payment VALUES (1)")

        def in_block(first=lambda: None):
            with self.engine.begin() as db:
                db.exec_driver_sql("SELECT * FROM log").all()
                first()
                self.add_one_under_the_lock(db.exec_driver_sql)

        def in_sessions_block():
            with Session(self.engine) as session, session.begin():
                self.add_one_under_the_lock(session.connection().exec_driver_sql)

        def in_session(sql, first=lambda: None):
            with Session(self.engine) as session:
                session.connection().exec_driver_sql(sql).close()
                first()
                self.add_one_under_the_lock(session.connection().exec_driver_sql)
                session.commit()

        for work in [
            lambda: (pay(), in_block()),
            lambda: (pay(), in_sessions_block()),
            lambda: (pay(), in_session("DELETE FROM log")),
            lambda: (pagefold.note_effects(), pay(), in_session("SELECT * FROM log")),
            lambda: (pay(), in_session("SELECT * FROM log")),
            lambda: in_block(pay),
            lambda: in_session("SELECT * FROM log", pay),
            lambda: in_session("DELETE FROM log", pay),
            lambda: in_session("SELECT * FROM log", lambda: (pagefold.note_effects(), pay())),
        ]:
            self.setUp()
            self.assertEqual((self.serve(work=work)[0], payments()), ("200 OK", 1))
            self.assert_ended(1, attempts=1)

    def test_a_slow_download_does_not_keep_writers_out(self):
        def application(environ, start_response):
            self.log_in_block()
            start_response("200 OK", [])
            with self.engine.begin() as db:
                db.exec_driver_sql("INSERT INTO log VALUES (2)")
                yield b"line"

        body = pagefold.sqlalchemy.RetryMiddleware(application)({"wsgi.input": io.BytesIO()}, lambda *_: None)
        for _ in body:
            elsewhere("UPDATE counter SET n = n + 10")
        self.assert_ended(10, attempts=0, lines=2)

    def test_a_commit_on_the_drivers_own_connection_is_not_repeated(self):
        insert = "INSERT INTO log VALUES (1)"

        def in_block(db):
            with db:
                db.execute(insert)

        def save(way):
            with contextlib.closing(self.engine.raw_connection()) as pooled:
                way(pooled.driver_connection)

        def before_script(db):
            db.execute(insert)
            db.executescript("SELECT 1")

        scripts = lambda db: db.executescript(insert), lambda db: db.executescript(f"SELECT 1; {insert}"), before_script
        for way in lambda db: (db.cursor().execute(insert), db.commit()), *scripts, in_block:
            self.setUp()
            self.serve(lambda: save(way), work=self.be_busy)
            self.assert_ended(0, attempts=1, lines=1)

    def test_a_script_that_only_sets_pragmas_keeps_no_request_from_being_served_again(self):
        def prepare():
            with contextlib.closing(self.engine.raw_connection()) as pooled:
                pooled.executescript("PRAGMA foreign_keys = ON; PRAGMA cache_size = 999;\n")

        self.assertEqual(self.serve(prepare)[0], "200 OK")
        self.assert_ended(21, attempts=3)

    def after_a_commit(self, then):
        def work():
            with Session(self.engine) as session:
                session.execute(sqlalchemy.text("INSERT INTO log VALUES (1)"))
                session.commit()
                then(session.connection().exec_driver_sql)
                session.commit()

        return self.serve(work=work)[0]

    def log_in_block(self):
        with self.engine.begin() as db:
            db.exec_driver_sql("INSERT INTO log VALUES (1)")

    def test_a_read_after_a_commit_takes_the_lock(self):
        self.assertEqual(self.after_a_commit(self.add_one_under_the_lock), "200 OK")
        self.assert_ended(1, attempts=1, lines=1)

    def begin_in_listener(self, begin, query=""):
        pagefold._places._has_written.clear()
        self.engine = sqlalchemy.create_engine("sqlite+pagefold:///requests" + query)
        sqlalchemy.event.listen(self.engine, "connect", lambda db, _: setattr(db, "isolation_level", None))
        sqlalchemy.event.listen(self.engine, "begin", lambda db: db.exec_driver_sql(begin))

    def test_a_lock_that_a_listener_has_taken_is_kept(self):
        self.hold_locks_for(0.01)
        read = lambda execute: (execute("SELECT n FROM counter").fetchall(), time.sleep(0.1), self.assert_lock(True))
        for begin, query in ("BEGIN EXCLUSIVE", ""), ("BEGIN IMMEDIATE", "?writers=one"):
            self.begin_in_listener(begin, query)
            self.assertEqual(self.after_a_commit(read), "200 OK")

    def test_a_read_after_a_commit_takes_the_lock_in_a_transaction_that_a_listener_begins(self):
        for begin in "BEGIN", "BEGIN IMMEDIATE":
            self.setUp()
            self.begin_in_listener(begin)
            self.assertEqual(self.after_a_commit(self.add_one_under_the_lock), "200 OK")
            self.assert_ended(1, attempts=1, lines=1)

    def test_a_query_is_no_write_for_beginning_with_a_comment_or_a_common_table_expression(self):
        for start in "/* report */", "-- report\n", "WITH one AS (SELECT 1)":
            for rest, is_write in ("SELECT n FROM counter", False), ("DELETE FROM log /* of a */ -- SELECT", True):
                pagefold._places._has_written.clear()
                work = lambda execute: (execute(f"{start} {rest}").close(), self.assert_lock(is_held))
                for is_held in True, is_write:
                    self.assertEqual(self.after_a_commit(work), "200 OK")

    def assert_lock(self, is_held):
        if is_held:
            self.assertTrue(is_locked())
        else:
            rival.executescript("BEGIN EXCLUSIVE; ROLLBACK")

    def test_once_a_read_has_been_seen_to_lead_to_no_write_it_takes_no_lock_until_one_has(self):
        def read(execute):
            execute("SELECT n FROM counter").fetchall()
            time.sleep(0.1)
            self.assert_lock(is_held)
            if writes:
                execute("UPDATE counter SET n = 1")

        # The last is expected to write, so it keeps the lock however long it takes.
        for hold, is_held, writes in (600, True, False), (600, False, False), (600, False, True), (0.01, True, False):
            self.hold_locks_for(hold)
            self.assertEqual(self.after_a_commit(read), "200 OK")

    def test_a_read_at_a_new_place_does_not_wait_long_for_the_lock(self):
        patient = sqlalchemy.create_engine("sqlite+pagefold:///requests?timeout=120")

        def work():
            self.log_in_block()
            rival.execute("BEGIN EXCLUSIVE")
            self.addCleanup(rival.execute, "ROLLBACK")
            with patient.connect() as db:
                db.exec_driver_sql("SELECT n FROM counter").all()
                self.assertEqual(db.exec_driver_sql("PRAGMA busy_timeout").scalar(), 120_000)

        pagefold._early._TRIAL_WAIT, began = 10, time.monotonic()
        self.assertEqual(self.serve(work=work)[0], "200 OK")
        self.assertLess(time.monotonic() - began, 100)

    def test_it_takes_none_if_threads_take_turns_as_under_gevent(self):
        read = lambda execute: (execute("SELECT n FROM counter").fetchall(), self.assert_lock(False))
        get_ident = threading.get_ident
        with unittest.mock.patch("threading.get_ident", lambda: get_ident()):
            self.assertEqual(self.after_a_commit(read), "200 OK")

    def test_reloading_an_object_takes_no_lock_unless_that_leads_to_more(self):
        def work():
            with Session(self.engine) as session:
                session.add(line := Line(line=1))
                session.commit()
                self.assertEqual(line.line, 1)
                if reads:
                    session.scalar(sqlalchemy.text("SELECT n FROM counter"))
                self.assert_lock(is_held)
                line.line += writes
                session.commit()

        for reads, writes, locks in (0, 0, [0, 0]), (1, 0, [1, 0]), (0, 1, [0, 1]), (1, 1, [1, 1]):
            pagefold._places._has_written.clear()
            for is_held in locks:
                self.assertEqual(self.serve(work=work)[0], "200 OK")

    def test_reloading_one_that_the_request_has_not_saved_is_a_read_like_any_other(self):
        def work():
            with Session(self.engine) as session:
                line = session.scalar(sqlalchemy.select(Line))
                session.add(Line(line=2))
                session.commit()
                self.assertEqual(line.line, 1)
                self.assert_lock(True)

        self.log_in_block()
        self.assertEqual(self.serve(work=work)[0], "200 OK")

    def test_requests_that_read_one_database_and_write_another_do_not_take_turns(self):
        other = sqlalchemy.create_engine("sqlite+pagefold:///ledger")

        def work():
            with Session(self.engine) as session:
                session.scalar(sqlalchemy.text("SELECT n FROM counter"))
                with other.begin() as db:
                    db.exec_driver_sql("INSERT INTO payment VALUES (1)")
                self.assert_lock(is_held)

        for is_held in True, False, False:
            self.assertEqual(self.serve(work=work)[0], "200 OK")
        self.assertEqual(payments(), 3)

    def test_a_request_is_served_again_beside_another_that_commits_on_a_bare_connection(self):
        pay = lambda: ledger.execute("INSERT INTO payment VALUES (1)")
        with ThreadPoolExecutor(1) as pool:
            # As a server would, and not as a helper of the first request.
            another_request = lambda: contextvars.Context().run(pool.submit, self.serve, work=pay).result()
            self.assertEqual(self.serve(another_request)[0], "200 OK")
            self.assert_ended(21, attempts=3)

            self.setUp()
            self.serve(lambda: pool.submit(self.serve, work=pay).result(), work=self.be_busy)
            self.assertEqual((self.attempts, payments()), (1, 1))

    def test_a_read_does_not_keep_the_lock_while_the_request_does_something_else(self):
        def read_and_wait(execute):
            execute("SELECT n FROM counter").fetchall()
            elsewhere("UPDATE counter SET n = 10")

        self.hold_locks_for(0.1)
        self.assertEqual(self.after_a_commit(read_and_wait), "200 OK")
        self.assert_ended(10, attempts=0, lines=1)

        # What it has read is still validated.
        self.setUp()
        self.hold_locks_for(0.1)
        then = lambda execute: (read_and_wait(execute), execute("UPDATE counter SET n = 1"))
        self.assertEqual(self.after_a_commit(then), "500 Internal Server Error")
        self.assert_ended(10, attempts=0, lines=1)

    def test_nor_once_the_request_has_ended(self):
        with Session(self.engine) as session:
            self.serve(work=lambda: (self.log_in_block(), session.scalar(sqlalchemy.text("SELECT n FROM counter"))))
            elsewhere("UPDATE counter SET n = 10")

    def test_a_function_can_use_its_connection_while_the_timer_waits_for_that(self):
        def call(execute):
            def slow_update():
                time.sleep(1)
                execute("SELECT n FROM counter").fetchall()
                return execute("UPDATE counter SET n = 7").rowcount

            execute("SELECT n FROM counter").cursor.connection.create_function("slow_update", 0, slow_update)
            self.assertEqual(execute("SELECT slow_update()").scalar(), 1)

        self.hold_locks_for(0.5)
        self.assertEqual(self.after_a_commit(call), "200 OK")
        self.assert_ended(7, attempts=0, lines=1)

    def test_the_timer_does_not_hide_the_error_of_a_query_and_so_cut_its_rows_short(self):
        def fail_at_third(n):
            if n == 3:
                time.sleep(1)
                # With that thread at work, this one waits for the GIL between the failure and asking for its error.
                spinner.start()
                raise ValueError
            return n

        def spin():
            while not ended.is_set():
                pass

        def query(execute):
            execute("SELECT n FROM counter").cursor.connection.create_function("fail_at_third", 1, fail_at_third)
            with self.assertRaises(sqlalchemy.exc.OperationalError):
                execute("SELECT fail_at_third(column1) FROM (VALUES (1), (2), (3), (4))").all()

        self.hold_locks_for(0.5)
        spinner, ended = threading.Thread(target=spin), threading.Event()
        self.addCleanup(ended.set)
        self.assertEqual(self.after_a_commit(query), "200 OK")

    def test_no_callback_is_called_in_the_timers_thread_where_it_could_deadlock(self):
        def read_and_wait(execute):
            execute("SELECT n FROM counter").fetchall()
            elsewhere("UPDATE counter SET n = n + 10")

        threads = set()
        note = lambda *_: threads.add(threading.get_ident()) or sqlite3.SQLITE_OK
        self.hold_locks_for(0.1)
        own = {"creator": lambda: pagefold.connect("requests", check_same_thread=False)}
        for setter, options in ("set_trace_callback", {}), ("set_authorizer", {}), ("set_authorizer", own):
            pagefold._places._has_written.clear()
            self.engine = sqlalchemy.create_engine("sqlite+pagefold:///requests", **options)
            sqlalchemy.event.listen(self.engine, "connect", lambda db, _: getattr(db, setter)(note))
            self.assertEqual((self.after_a_commit(read_and_wait), threads), ("200 OK", {threading.get_ident()}))

    def test_a_request_does_not_lock_out_its_own_second_connection(self):
        def read_in_session():
            with Session(self.engine) as session:
                session.scalar(sqlalchemy.text("SELECT n FROM counter"))

        def beside(second):
            def then(execute):
                execute("SELECT n FROM counter").fetchall()
                second()
                execute("UPDATE counter SET n = n + 100")
                read_in_session()

            return then

        for second in self.log_in_block, lambda: (read_in_session(), self.assertTrue(is_locked())):
            self.assertEqual(self.after_a_commit(beside(second)), "200 OK")
        self.assert_ended(200, attempts=0, lines=3)

    def test_nor_does_it_after_a_background_job_has_committed(self):
        def report():
            contextvars.Context().run(self.log_in_block)
            with self.engine.begin() as db:
                db.exec_driver_sql("SELECT n FROM counter").all()
                self.log_in_block()

        self.assertEqual(self.serve(work=report)[0], "200 OK")
        self.assert_ended(0, attempts=0, lines=2)

    def test_threads_that_write_for_one_request_take_turns(self):
        def add_one():
            with patient.begin() as db:
                n = db.exec_driver_sql("SELECT n FROM counter").scalar()
                time.sleep(0.1)
                db.exec_driver_sql(f"UPDATE counter SET n = {n + 1}")

        async def add_four():
            await asyncio.gather(*(asyncio.to_thread(add_one) for _ in range(4)))

        for options in {}, {"creator": lambda: pagefold.connect("requests", timeout=60, check_same_thread=False)}:
            self.setUp()
            patient = sqlalchemy.create_engine("sqlite+pagefold:///requests?timeout=60", **options)
            self.assertEqual(self.serve(self.log_in_block, work=lambda: asyncio.run(add_four()))[0], "200 OK")
            self.assert_ended(4, attempts=0, lines=1)

    def test_under_gevent_they_make_way_since_none_runs_while_another_waits(self):
        def hold():
            with self.engine.begin() as db:
                db.exec_driver_sql("SELECT n FROM counter").all()
                second = pool.submit(contextvars.copy_context().run, self.log_in_block)
                second.result()

        get_ident = threading.get_ident
        with ThreadPoolExecutor(2) as pool, unittest.mock.patch("threading.get_ident", lambda: get_ident()):
            work = lambda: pool.submit(contextvars.copy_context().run, hold).result()
            self.assertEqual(self.serve(self.log_in_block, work=work)[0], "200 OK")
        self.assert_ended(0, attempts=0, lines=2)

    def test_a_response_does_not_wait_for_a_query_in_the_background(self):
        def report():
            with self.engine.connect() as db:
                db.connection.create_function("slow", 0, lambda: running.set() or answered.wait(60))
                return db.exec_driver_sql("SELECT slow()").scalar()

        running, answered, jobs = threading.Event(), threading.Event(), []
        with ThreadPoolExecutor(1) as pool:
            self.serve(work=lambda: (jobs.append(pool.submit(contextvars.copy_context().run, report)), running.wait(60)))
            answered.set()
        self.assertTrue(jobs[0].result())

    def test_a_request_is_not_served_again_if_its_thread_has_served_another_that_saved_something(self):
        def work():
            with self.engine.connect() as db:
                db.exec_driver_sql("SELECT n FROM counter").all()
                thread = threading.Thread(target=lambda: self.serve(work=self.log_in_block))
                thread.start()
                thread.join()
                self.add_one_and_lose_twice(db.exec_driver_sql)
                db.commit()

        self.assertEqual(self.serve(work=work)[0], "500 Internal Server Error")
        self.assert_ended(10, attempts=1, lines=1)


logging.getLogger("django.request").addHandler(logging.NullHandler())
with another_server:
    unittest.main()
