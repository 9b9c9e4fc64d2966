"""A repeatable function runs beside other writers, and is called again. Nothing here turns the lock on."""

import shutil
import sqlite3
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import Context
from functools import partial
from unittest.mock import patch

import pagefold
import pagefold.django
import pagefold.sqlalchemy
import shop
import sqlalchemy
from shop import PATIENT, Case, MappedSale, MappedStock, Sale, Stock, column, engine, execute, rival, serve, sessions

# isort: split
from django.contrib import auth
from django.contrib.auth.models import User
from django.contrib.contenttypes.models import ContentType
from django.db import OperationalError, connection, transaction
from django.db.transaction import TransactionManagementError
from django.test import Client
from sqlalchemy import orm
from sqlalchemy.exc import InvalidRequestError

shop.declare_all_repeatable()


def in_thread(job):
    thread = threading.Thread(target=job)
    thread.start()
    thread.join()


class Bare(Case):
    expected_losses = 2

    def setUp(self):
        super().setUp()
        self.db = pagefold.connect("shop")

    def transaction(self, before=int, **options):
        return pagefold.transaction(self.db, lambda: (before(), self.sell(self.db.execute)), **options)

    def test_it_is_called_until_it_commits_and_gives_its_result(self):
        self.assertEqual(pagefold.transaction(self.db, lambda: self.sell(self.db.execute, 2) or "done"), "done")
        self.assert_sold_once(calls=3, losses=2)

    def test_so_it_is_with_one_writer_on_a_pools_connection_and_with_other_factories(self):
        def with_factory(name, factory):
            setattr(db := pagefold.connect("shop"), name, factory)
            return db, sqlite3.Cursor(db).execute

        for db, run in [
            (one := pagefold.connect("shop", writers="one"), one.execute),
            (pooled := engine.raw_connection(), pooled.execute),
            with_factory("row_factory", lambda _, row: {"n": row[0]}),
            with_factory("text_factory", bytes),
            with_factory("text_factory", lambda _: 1 / 0),
        ]:
            self.setUp()
            pagefold.transaction(db, lambda run=run: self.sell(run))
            self.assert_sold_once(calls=2, losses=1)

    def test_a_timeout_bounds_the_calls_and_the_error_says_why(self):
        with self.assertRaises(sqlite3.OperationalError) as caught:
            self.transaction(timeout=0)
        self.assertTrue(pagefold.is_busy(caught.exception))
        self.assertRegex(caught.exception.__notes__[0], "table (stock|sales)")
        self.assertEqual((self.calls, column("SELECT buyer FROM sales")), (1, ["rival"]))

    def test_another_error_is_rolled_back_and_passed_on(self):
        work = lambda: (self.sell(self.db.execute, 0), self.db.execute("SELECT * FROM missing"))  # noqa: E731
        self.assertRaises(sqlite3.OperationalError, pagefold.transaction, self.db, work)
        self.assertEqual((self.calls, column("SELECT n FROM stock")), (1, [100]))

    def test_a_function_that_would_run_after_the_commit_is_refused(self):
        async def later():
            pass

        for work in later, lambda: (yield):
            self.assertRaises(TypeError, pagefold.transaction, self.db, work)

    def test_an_effect_happens_once_and_under_the_lock_even_if_errors_are_swallowed(self):
        self.expected_losses = 0

        def mail(swallowed):
            with suppress(*swallowed):
                pagefold.note_effects()
                sent.append(1)

        for swallowed in [], [Exception], [BaseException]:
            self.setUp()
            sent = []
            pagefold.transaction(self.db, lambda: (mail(swallowed), self.sell(self.db.execute, 9 if sent else 0)))  # noqa: B023
            self.assertEqual((sent, self.losses, column("SELECT n FROM stock")), ([1], 0, [99]))

    def test_it_is_not_called_again_once_it_or_its_thread_or_job_has_saved_something_elsewhere(self):
        ledger = pagefold.connect("ledger", isolation_level=None, check_same_thread=False)
        with ThreadPoolExecutor(1) as pool:

            def in_pool(job):
                pool.submit(job).result()

            for run in [lambda job: job(), in_thread, in_pool, lambda job: in_pool(lambda: in_thread(job))]:
                self.setUp()
                with self.assertRaises(sqlite3.OperationalError):
                    self.transaction(lambda run=run: run(lambda: ledger.execute("INSERT INTO log VALUES (1)")))
                self.assertEqual((self.calls, column("SELECT * FROM log", "ledger")), (1, [1]))
                self.setUp()
                self.transaction(lambda run=run: run(int))
                self.assert_sold_once(calls=2, losses=1)

    def test_that_is_noticed_though_another_copy_of_the_extension_came_first(self):
        program = """if True:
            import sqlite3, sys
            first = sqlite3.connect(":memory:")
            first.enable_load_extension(True)
            first.load_extension(sys.argv[1])
            sys.path.append(sys.argv[2])
            import function
            function.unittest.main(function, argv=["", "-k", "saved_something_elsewhere"])"""
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run([sys.executable, "-c", program, shutil.copy(pagefold.EXTENSION, folder), sys.path[0]], check=True)

    def test_another_greenlets_transaction_is_not_taken_for_its_own(self):
        ledger = pagefold.connect("ledger")
        other = partial(pagefold.transaction, ledger, lambda: ledger.execute("INSERT INTO log VALUES (1)"))
        self.transaction(lambda: Context().run(other))
        self.assert_sold_once(calls=2, losses=1)

    def test_one_with_another_inside_takes_the_lock_so_that_neither_is_left_alone(self):
        self.expected_losses = 0
        ledger = pagefold.connect("ledger")
        self.transaction(lambda: pagefold.transaction(ledger, lambda: ledger.execute("INSERT INTO log VALUES (1)")))
        self.assert_sold_once(calls=1)
        self.assertEqual(column("SELECT * FROM log", "ledger"), [1])

    def test_so_does_one_on_djangos_own_connection_that_saves_an_older_object(self):
        self.expected_losses = 0
        sale = Sale()
        connection.ensure_connection()
        pagefold.transaction(connection.connection, lambda: (Stock.objects.get(), sale.save(), self.race()))
        self.assertEqual((self.losses, column("SELECT buyer FROM sales")), (0, ["me"]))

    def test_a_process_that_has_not_asked_for_the_lock_takes_none(self):
        with self.assertRaises(OperationalError), transaction.atomic():
            self.sell(execute)
        with self.assertRaises(sqlalchemy.exc.OperationalError), engine.connect() as db:
            self.sell(db.exec_driver_sql, 2)
            db.commit()
        self.assertEqual(column("SELECT buyer FROM sales"), ["rival"] * 2)


class Django(Case):
    expected_losses = 2

    def sell_object(self):
        stock = Stock.objects.get()
        sale = Sale.objects.create()
        self.race()
        stock.n -= 1
        stock.save()
        return sale

    def test_a_repeat_does_not_save_over_the_row_of_the_winner(self):
        self.assertEqual(pagefold.django.transaction(self.sell_object).pk, 2)
        self.assert_sold_once(calls=2, losses=1)

    def test_a_view_is_repeated_though_requests_are_atomic(self):
        with patch.dict(connection.settings_dict, ATOMIC_REQUESTS=True):
            serve(pagefold.django.concurrent(lambda request: self.sell_object() and None))
        self.assert_sold_once(calls=2, losses=1)

    def test_each_call_of_a_view_reads_its_user_again(self):
        def view(request):
            names.append(request.user.first_name)
            self.calls or self.assertTrue(rival("UPDATE auth_user SET first_name = 'new'", PATIENT))
            self.sell(execute)

        names, client = [], Client()
        client.force_login(User.objects.create(username="bob", first_name="old"))
        serve(pagefold.django.concurrent(view), client=client)
        self.assertEqual(names, ["old", "new"])

    def test_saving_an_older_object_is_an_error_on_the_first_call(self):
        new, loaded, parent = Sale(), Sale.objects.create(), Sale.objects.create(stock=Stock.objects.get())
        for work in [
            new.save,
            loaded.save,
            loaded.delete,
            lambda: (loaded.refresh_from_db(), loaded.save()),
            lambda: parent.stock.save(),
            lambda: Sale.objects.bulk_create([new]),
            lambda: Sale.objects.bulk_update([loaded], ["buyer"]),
        ]:
            for run in pagefold.django.transaction, transaction.atomic(pagefold.django.transaction):
                self.assertRaisesRegex(TransactionManagementError, "make or load this S", run, work)
        self.assertEqual((new.pk, Sale.objects.count()), (None, 2))
        pagefold.django.transaction(lambda: (Sale.objects.bulk_create([Sale(stock=parent.stock)]), Sale.objects.first().delete()))

    def test_so_is_saving_one_that_a_lost_attempt_has_left(self):
        kept = []

        def work():
            kept.append(Sale())
            kept[0].save()
            self.sell(execute)

        self.assertRaises(TransactionManagementError, pagefold.django.transaction, work)
        self.assertEqual(column("SELECT buyer FROM sales"), ["rival"])

    def test_so_is_changing_the_requests_user_or_session(self):
        user = User.objects.create(username="ann")
        for view in [
            lambda request: request.user.save(),
            lambda request: request.session.update({"cart": "x"}),
            auth.logout,
            lambda request: request.session.cycle_key(),
        ]:
            (client := Client()).force_login(user)
            self.assertRaises(TransactionManagementError, serve, pagefold.django.concurrent(view), client=client)
        in_block = lambda request: pagefold.django.transaction(lambda: auth.logout(request))  # noqa: E731
        self.assertRaisesRegex(TransactionManagementError, "session", serve, in_block, client=client)

    def test_hooks_run_once_and_may_save_anything_and_their_busy_error_repeats_nothing(self):
        older = Sale(buyer="hook")

        def hook():
            older.save()
            error = sqlite3.OperationalError()
            error.sqlite_errorcode = sqlite3.SQLITE_BUSY
            raise error

        with self.assertRaises(sqlite3.OperationalError):
            pagefold.django.transaction(lambda: (transaction.on_commit(hook), self.sell(execute)))
        self.assertEqual((self.calls, column("SELECT buyer FROM sales ORDER BY id")), (2, ["rival", "me", "hook"]))

    def test_one_that_writes_another_database_takes_the_lock_first(self):
        self.expected_losses = 0
        pagefold.django.transaction(lambda: (execute("INSERT INTO log VALUES (1)", "ledger"), self.sell(execute)))
        self.assert_sold_once(calls=1)
        self.assertEqual(column("SELECT * FROM log", "ledger"), [1])

    def test_the_content_type_that_a_lost_attempt_has_made_is_forgotten(self):
        def work():
            kind = ContentType.objects.get_for_model(Sale)
            self.calls += 1
            self.calls > 1 or rival("INSERT INTO django_content_type(app_label, model) VALUES ('a', 'b')", PATIENT)
            return kind.pk

        self.assertEqual(ContentType.objects.get(pk=pagefold.django.transaction(work)).model, "sale")
        self.assertEqual(self.calls, 2)

    def test_it_works_with_djangos_own_backend(self):
        pagefold.django.transaction(lambda: execute("CREATE TABLE t AS SELECT 7", "file"), using="file")
        self.assertEqual(sqlite3.connect("file.db").execute("SELECT * FROM t").fetchall(), [(7,)])


class SQLAlchemy(Case):
    expected_losses = 2

    def sell_object(self, session):
        stock = session.get(MappedStock, 1)
        session.add(MappedSale())
        session.flush()
        self.race()
        stock.n -= 1

    def test_an_engine_gives_a_connection_even_with_a_listener_that_begins(self):
        own = sqlalchemy.create_engine("sqlite+pagefold:///shop", connect_args={"isolation_level": None})
        sqlalchemy.event.listen(own, "begin", lambda db: db.exec_driver_sql("BEGIN"))
        for source in engine, own, sqlalchemy.create_engine("sqlite://", creator=lambda: pagefold.connect("shop")):
            self.setUp()
            pagefold.sqlalchemy.transaction(source, lambda db: self.sell(db.exec_driver_sql))
            self.assert_sold_once(calls=2, losses=1)

    def test_a_repeat_does_not_save_over_the_row_of_the_winner(self):
        for source in sessions, sessions(), orm.scoped_session(sessions):
            self.setUp()
            pagefold.sqlalchemy.transaction(source, self.sell_object)
            self.assert_sold_once(calls=2, losses=1)

    def test_what_a_session_has_kept_is_read_again(self):
        with sessions(expire_on_commit=False) as session:
            stock = session.get(MappedStock, 1)
            self.assertRaisesRegex(InvalidRequestError, "commit", pagefold.sqlalchemy.transaction, session, self.sell_object)
            session.commit()
            self.race()
            pagefold.sqlalchemy.transaction(session, self.sell_object)
            self.assertEqual(stock.n, 49)

    def test_adding_an_older_object_is_an_error_on_the_first_call(self):
        with sessions() as session:
            detached = session.get(MappedStock, 1)
        for older in detached, MappedSale():
            with self.assertRaisesRegex(InvalidRequestError, "make or load this Mapped"):
                pagefold.sqlalchemy.transaction(sessions, lambda session, older=older: session.add(older))
        pagefold.sqlalchemy.transaction(sessions, lambda session: session.merge(older))
        self.assertEqual(column("SELECT buyer FROM sales"), ["me"])

    def test_so_is_saving_one_in_bulk(self):
        def book(sale):
            work = lambda it: (it.bulk_save_objects([sale()], return_defaults=True), self.sell_object(it))  # noqa: E731
            pagefold.sqlalchemy.transaction(sessions, work)

        self.assertRaisesRegex(InvalidRequestError, "make or load", book, [MappedSale()].pop)
        book(MappedSale)
        self.assertEqual(column("SELECT buyer FROM sales"), ["rival", "me", "me"])

    def test_a_mapping_gets_its_id_under_the_lock(self):
        self.expected_losses, rows = 0, [{"buyer": "ann"}]
        work = lambda it: (it.bulk_insert_mappings(MappedSale, rows, return_defaults=True), self.sell_object(it))  # noqa: E731
        pagefold.sqlalchemy.transaction(sessions, work)
        self.assertEqual((self.calls, rows[0]["id"], column("SELECT buyer FROM sales")), (1, 1, ["ann", "me"]))

    def test_a_session_on_a_connections_transaction_stays_a_part_of_that(self):
        with engine.connect() as db:
            db.exec_driver_sql("INSERT INTO log VALUES (1)")
            pagefold.sqlalchemy.transaction(orm.Session(db), lambda session: session.add(MappedSale()))
            self.assertEqual(db.exec_driver_sql("SELECT count(*) FROM log, sales").scalar(), 1)
        self.assertEqual(column("SELECT * FROM log") + column("SELECT id FROM sales"), [])

    def test_an_effect_happens_once(self):
        self.expected_losses = 0
        sent = []
        pagefold.sqlalchemy.transaction(sessions, lambda it: (pagefold.note_effects(), sent.append(1), self.sell_object(it)))
        self.assert_sold_once(calls=1)
        self.assertEqual(sent, [1])


if __name__ == "__main__":
    unittest.main()
