"""Under `retry` or a middleware, everything runs once, and no transaction loses a conflict."""

import asyncio
import io
import sqlite3
import subprocess
import sys
import threading
import time
import unittest
from contextlib import nullcontext
from unittest.mock import patch

import pagefold
import pagefold.django
import pagefold.sqlalchemy
import sqlalchemy
from pagefold.django.middleware import never_retry
from shop import PATIENT, Case, MappedSale, MappedStock, Sale, Stock, column, engine, execute, request, rival, serve, sessions

# isort: split
from asgiref.sync import async_to_sync, sync_to_async
from django.conf import settings
from django.contrib import auth
from django.contrib.auth.models import User
from django.db import OperationalError, connection, transaction
from django.db.models import F
from django.http import HttpResponse, StreamingHttpResponse
from django.test import Client
from django.utils.functional import SimpleLazyObject
from sqlalchemy import orm, text

settings.MIDDLEWARE.insert(0, "pagefold.django.middleware.RetryMiddleware")
pagefold.lock_transactions()


def under_middleware(view, method="POST", **options):
    return request(pagefold.sqlalchemy.RetryMiddleware(lambda *_: view() or [], **options), method)


class Switch(Case):
    def test_each_old_name_turns_the_lock_on_and_says_so_once(self):
        for use in [
            "pagefold.retry(print)",
            "pagefold.retry(timeout=3)(print)",
            "pagefold.sqlalchemy.RetryMiddleware(print, timeout=3)",
            "pagefold.django.middleware.RetryMiddleware(print)",
        ]:
            program = f"""if True:
                import pagefold.sqlalchemy, pagefold.django.middleware, sqlite3
                {use}, {use}
                db = pagefold.connect("shop")
                db.execute("BEGIN"), db.execute("SELECT * FROM stock").fetchall()
                try: pagefold.connect("shop", timeout=0.1, isolation_level=None).execute("DELETE FROM stock")
                except sqlite3.OperationalError as error: print(error)"""
            done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
            self.assertEqual((done.stdout, done.stderr.count("For full speed")), ("database is locked\n", 1), done.stderr)

    def test_a_connection_waits_for_as_long_as_the_work_was_to_be_repeated_unless_it_says(self):
        pagefold.retry(print, timeout=40)
        connection.close(), engine.dispose()
        with engine.connect() as db:
            for run in execute, db.exec_driver_sql, pagefold.connect("shop").execute:
                self.assertEqual(run("PRAGMA busy_timeout").fetchall(), [(40_000,)])
        self.assertEqual(pagefold.connect("shop", timeout=1).execute("PRAGMA busy_timeout").fetchall(), [(1000,)])

    def test_a_transaction_of_any_kind_keeps_writers_out_from_its_first_read(self):
        for writers in "many", "one":
            for begin, end in ("BEGIN", "COMMIT"), ("BEGIN IMMEDIATE", "COMMIT"), ("SAVEPOINT a", "RELEASE a"):
                self.setUp()
                db = pagefold.connect("shop", writers=writers, isolation_level=None)
                db.execute(begin), self.sell(db.execute), db.execute(end)
                self.assert_sold_once(calls=1)

    def test_a_lone_write_takes_the_lock_after_three_losses_or_if_it_cannot_be_run_again(self):
        for is_deterministic, calls in (True, 4), (False, 1):
            self.setUp()
            self.expected_losses = calls - 1
            db = pagefold.connect("shop", isolation_level=None)
            db.create_function("one", 1, lambda _: self.race(99) or 1, deterministic=is_deterministic)
            db.execute("UPDATE stock SET n = n - one(n)")
            self.assertEqual((self.calls, self.losses), (calls, calls - 1))
            self.assertEqual(column("SELECT n FROM stock"), [(100 >> self.losses) - 1])

    def test_a_reader_outside_a_transaction_or_with_no_right_to_write_waits_for_nobody(self):
        holder, reader = pagefold.connect("shop"), pagefold.connect("shop", mode="ro", timeout=0)
        holder.execute("BEGIN EXCLUSIVE"), reader.execute("BEGIN")
        self.assertEqual(reader.execute("SELECT n FROM stock").fetchall(), [(Stock.objects.get().n,)])
        holder.rollback()

    def test_a_function_still_runs_beside_other_writers(self):
        self.expected_losses = 1
        serve(lambda _: pagefold.django.transaction(lambda: self.sell(execute), repeatable=True))
        self.assert_sold_once(calls=2, losses=1)


class Django(Case):
    def test_a_get_that_writes_cannot_lose(self):
        with patch.dict(connection.settings_dict, ATOMIC_REQUESTS=True):
            serve(lambda _: self.sell(execute), "get")
        self.assert_sold_once(calls=1)

    def test_a_request_that_has_saved_something_is_not_left_half_done(self):
        def view(_):
            execute("INSERT INTO log VALUES (1)", "ledger")
            with transaction.atomic():
                self.sell(execute)

        serve(never_retry(view))
        self.assert_sold_once(calls=1)
        self.assertEqual(column("SELECT * FROM log", "ledger"), [1])

    def test_nor_is_one_whose_streamed_body_has_a_transaction(self):
        def body():
            yield b"paid"
            with transaction.atomic():
                self.sell(execute)

        self.assertEqual(serve(lambda _: StreamingHttpResponse(body())).getvalue(), b"paid")
        self.assert_sold_once(calls=1)

    def test_nor_is_one_whose_lone_write_calls_a_function_of_the_programs(self):
        def view(_):
            Sale.objects.create()
            connection.connection.create_function("one", 1, lambda _: self.race() or 1)
            execute("UPDATE stock SET n = n - one(n)")

        serve(view)
        self.assert_sold_once(calls=1)

    def test_nor_is_one_that_saves_inside_an_iterator_while_others_write_elsewhere(self):
        def save_each(block):
            for sale in Sale.objects.order_by("id").iterator(chunk_size=2):
                self.assertTrue(rival("INSERT INTO log VALUES (zeroblob(9000))", PATIENT))
                sale.buyer += str(sale.pk)
                with block():
                    sale.save()

        for block in nullcontext, transaction.atomic:
            self.setUp()
            Sale.objects.bulk_create(Sale() for _ in range(6))
            serve(lambda _, block=block: save_each(block))
            self.assertEqual(column("SELECT buyer FROM sales"), [f"me{n + 1}" for n in range(6)])

    def test_with_autocommit_off_a_read_takes_the_lock_and_what_stood_alone_still_does(self):
        transaction.set_autocommit(False)
        try:
            self.sell(execute)
            transaction.commit()
            Stock.objects.count(), execute("CREATE TABLE alone(n)"), Stock.objects.count(), execute("VACUUM")
            self.assertEqual(column("SELECT count(*) FROM alone"), [0])
        finally:
            transaction.rollback(), transaction.set_autocommit(True)
        execute("DROP TABLE alone")
        self.assert_sold_once(calls=1)

    def test_a_cursor_whose_rows_were_put_aside_gives_each_once_and_can_be_used_again(self):
        cursor = connection.cursor()
        cursor.execute("WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 2500) SELECT i FROM n, stock")
        rows = [cursor.fetchone()]
        Sale.objects.create()
        rows += [cursor.fetchone(), *cursor.fetchmany(1500), next(cursor.cursor), *cursor.fetchall()]
        self.assertEqual((rows, cursor.fetchone()), ([(n,) for n in range(2500)], None))
        self.assertEqual(cursor.execute("SELECT 7").fetchall(), [(7,)])

    def test_nor_is_one_with_transactions_in_several_threads_at_once(self):
        @sync_to_async(thread_sensitive=False)
        @transaction.atomic
        def book():
            stock = Stock.objects.get()
            time.sleep(0.02)
            Stock.objects.update(n=stock.n - 1)

        async def book_all():
            await asyncio.gather(*(book() for _ in range(4)))

        serve(lambda _: async_to_sync(book_all)())
        self.assertEqual(column("SELECT n FROM stock"), [96])

    def test_older_objects_and_their_relatives_are_saved_as_the_function_left_them(self):
        sale = Sale.objects.create(stock=Stock.objects.get())
        sale.stock.n, less = 70, F("n") - 1

        @pagefold.retry
        @transaction.atomic
        def work():
            sale.stock.save()
            sale.refresh_from_db()
            sale.stock.n = less
            sale.stock.save(), sale.stock.refresh_from_db()
            sale.stock = Stock.objects.create(n=sale.stock.n + 10)
            sale.save()
            self.race()

        work()
        self.assertEqual((self.calls, self.losses, column("SELECT n FROM stock")), (1, 0, [69, 79]))
        self.assertEqual(column("SELECT stock_id FROM sales"), [2])
        Stock.objects.filter(pk=2).delete()

    def test_the_user_and_the_session_are_changed_once_and_a_logout_ends_the_session(self):
        @pagefold.retry
        @transaction.atomic
        def add(request):
            request.user = SimpleLazyObject(lambda inner=request.user: inner)
            request.session["cart"] = request.session.get("cart", "") + "x"
            request.user.first_name += "x"
            request.user.save()
            self.sell(execute)

        (client := Client()).force_login(User.objects.create(username="bob"))
        (copy := Client()).cookies["sessionid"] = client.cookies["sessionid"].value
        serve(add, client=client)
        self.assertEqual((client.session["cart"], User.objects.get(username="bob").first_name), ("x", "x"))
        self.setUp()
        serve(pagefold.retry(transaction.atomic(lambda it: auth.logout(it) or self.sell(execute))), client=client)
        self.assert_sold_once(calls=1)
        self.assertEqual(serve(lambda it: HttpResponse(it.user.username), client=copy).content, b"")

    def test_the_body_is_read_before_the_view_and_can_still_be_read_there(self):
        def view(request):
            return HttpResponse(f"{len(request.META['wsgi.input'])} {request.POST['word']} {request.FILES['file'].read()}")

        self.assertEqual(serve(view, data={"word": "a", "file": io.BytesIO(b"b")}).content, b"0 a b'b'")

    def test_a_view_does_not_wait_for_its_own_second_connection(self):
        with transaction.atomic():
            stock = Stock.objects.get()
            execute("INSERT INTO log VALUES (1)", "second")
            Stock.objects.update(n=stock.n - 1)
        self.assertEqual((column("SELECT * FROM log"), column("SELECT n FROM stock")), ([1], [99]))

    def test_its_transaction_is_saved_though_both_have_lengthened_the_file_and_whichever_wrote_first(self):
        for writes_first in False, True:
            with transaction.atomic():
                stock = Stock.objects.get()
                writes_first and Sale.objects.create(buyer="x" * 50_000)
                execute("INSERT INTO log VALUES (zeroblob(50000))", "second")
                Sale.objects.create(buyer="x" * 50_000), Stock.objects.update(n=stock.n - 1)
        self.assertEqual((Sale.objects.count(), column("SELECT n FROM stock")), (3, [98]))
        self.assertEqual(column("PRAGMA integrity_check") + column("SELECT length(line) FROM log"), ["ok", 50_000, 50_000])

    def test_one_that_has_yet_to_read_as_the_second_writes_still_takes_the_lock(self):
        with transaction.atomic():
            execute("INSERT INTO log VALUES (1)", "second")
            self.sell(execute)
        self.assert_sold_once(calls=1)

    def test_but_keeps_its_lock_as_it_writes_another_database(self):
        with transaction.atomic():
            Stock.objects.get(), execute("INSERT INTO log VALUES (1)", "ledger")
            self.assertFalse(rival())

    def test_a_block_that_says_it_only_reads_takes_no_lock_and_cannot_write(self):
        self.expected_losses = 1
        with self.assertRaisesRegex(OperationalError, "readonly"), pagefold.reading(), transaction.atomic():
            self.sell(execute)
        self.assertEqual(self.losses, 1)


class SQLAlchemy(Case):
    def test_a_request_of_any_method_is_served_once_so_its_job_is_queued_once(self):
        def view():
            queue.append("job")
            with engine.connect() as db:
                self.sell(db.exec_driver_sql)
                db.commit()

        for method in "POST", "GET":
            self.setUp()
            queue = []
            under_middleware(view, method)
            self.assert_sold_once(calls=1)
            self.assertEqual(queue, ["job"])

    def test_a_reload_that_leads_to_a_write_cannot_lose_however_late_that_comes(self):
        def view():
            with sessions() as session:
                stock = session.get(MappedStock, 1)
                session.add(MappedSale()), session.commit()
                n = stock.n
                time.sleep(1.6)
                self.race()
                stock.n = n - 1
                session.commit()

        under_middleware(view)
        self.assert_sold_once(calls=1)

    def test_nor_can_the_transaction_of_a_streamed_body(self):
        def body():
            yield b"paid"
            with engine.begin() as db:
                self.sell(db.exec_driver_sql)

        self.assertEqual(under_middleware(body), b"paid")
        self.assert_sold_once(calls=1)

    def test_a_session_that_has_only_read_and_is_left_open_lets_writers_in(self):
        with sessions() as session:
            stock = session.get(MappedStock, 1)
            self.assertTrue(rival(wait_ms=PATIENT))
            stock.n -= 1
            self.assertRaisesRegex(sqlalchemy.exc.OperationalError, "locked", session.commit)
        self.assertEqual(column("SELECT n FROM stock"), [50])

    def test_but_not_one_that_has_written_is_a_block_or_has_said_that_an_effect_comes(self):
        names = "written", "block", "effect"
        written, block, effect = (orm.Session(sqlalchemy.create_engine("sqlite+pagefold:///" + it)) for it in names)
        for name in names:
            pagefold.connect(name).execute("CREATE TABLE t(n)")
        with written, block, effect, block.begin():
            effect.execute(text("SELECT * FROM t")).all(), pagefold.note_effects()
            written.execute(text("SELECT * FROM t")).all(), written.execute(text("INSERT INTO t VALUES (1)"))
            block.execute(text("SELECT * FROM t")).all()
            time.sleep(5)
            for name in names:
                with self.assertRaisesRegex(sqlite3.OperationalError, "locked", msg=name):
                    pagefold.connect(name, timeout=0.5).execute("BEGIN EXCLUSIVE")

    def test_a_greenlet_that_waits_for_the_lock_lets_its_holder_run(self):
        program = """if True:
            from gevent import monkey, joinall, spawn, sleep
            monkey.patch_all()
            import pagefold.sqlalchemy, sqlalchemy
            pagefold.lock_transactions()
            engine = sqlalchemy.create_engine("sqlite+pagefold:///shop?timeout=3")
            def sell(db):
                n = db.exec_driver_sql("SELECT n FROM stock").scalar()
                sleep(0.02)
                db.exec_driver_sql(f"UPDATE stock SET n = {n - 1}")
            def locked():
                with engine.begin() as db: sell(db)
            def concurrent(): pagefold.sqlalchemy.transaction(engine, sell, repeatable=True)
            def once(): pagefold.sqlalchemy.transaction(engine, sell)
            jobs = [concurrent, locked, locked] * 3 + [once, once, concurrent, once]
            joinall([spawn(it) for it in jobs], raise_error=True)"""
        subprocess.run([sys.executable, "-c", program], check=True)
        self.assertEqual(column("SELECT n FROM stock"), [87])

    def test_a_request_waits_for_another_threads_lock(self):
        with sessions() as first:
            stock = first.get(MappedStock, 1)
            second = threading.Thread(target=lambda: self.write(sessions, "UPDATE stock SET n = n * 2"))
            second.start(), second.join(0.2)
            stock.n -= 1
            first.commit()
        second.join()
        self.assertEqual(column("SELECT n FROM stock"), [198])

    def write(self, source, sql):
        with source.begin() as it:
            it.execute(text("SELECT * FROM log")).all()
            self.assertFalse(rival())
            it.execute(text(sql))

    def test_its_own_second_connection_reads_while_it_keeps_the_lock(self):
        with sessions() as session:
            session.get(MappedStock, 1)
            with sessions() as second:
                self.assertEqual(second.get(MappedStock, 1).n, 100)
            self.assertFalse(rival())

    def test_even_with_a_query_that_has_always_led_to_a_write(self):
        hasty = sqlalchemy.create_engine("sqlite+pagefold:///shop?timeout=1")
        for _ in range(20):
            with sessions() as session, hasty.connect() as second:
                session.get(MappedSale, 1)
                n = second.exec_driver_sql("SELECT n AS beside FROM stock").scalar()
                second.exec_driver_sql(f"UPDATE stock SET n = {n - 1}"), second.commit()
        self.assertEqual(column("SELECT n FROM stock"), [80])

    def test_one_that_has_read_and_then_writes_goes_before_those_who_wait(self):
        for first_writes in False, True:
            self.setUp()
            waiter = threading.Thread(target=rival, kwargs={"sql": "UPDATE stock SET n = n / 2", "wait_ms": PATIENT})
            with sessions() as first, sessions() as second:
                first.get(MappedSale, 1)
                first_writes and first.execute(text("INSERT INTO log VALUES (1)"))
                stock = second.get(MappedStock, 1)
                waiter.start(), waiter.join(0.5)
                stock.n -= 1
                second.flush(), waiter.join(1), second.commit()
                waiter.join(), first.commit()
            self.assertEqual((column("SELECT n FROM stock"), column("SELECT * FROM log")), ([49], [1] * first_writes))

    def test_and_the_next_session_takes_the_lock_that_the_first_has_given_up(self):
        for write in lambda: self.write(engine, "INSERT INTO log VALUES (1)"), self.sell_in_a_session:
            with sessions() as first:
                first.get(MappedStock, 1), write(), self.setUp(), self.sell_in_a_session()
            self.assert_sold_once(calls=1)

    def sell_in_a_session(self):
        with sessions() as session:
            self.sell(lambda sql: session.execute(text(sql))), session.commit()

    def test_the_first_does_not_wait_for_the_second_as_it_writes_or_commits(self):
        hasty = sqlalchemy.create_engine("sqlite+pagefold:///shop?timeout=2")
        for first_writes_first in False, True:
            self.setUp()
            with hasty.connect() as first, hasty.connect() as second:
                first.exec_driver_sql("SELECT * FROM sales").all()
                first_writes_first and first.exec_driver_sql("INSERT INTO log VALUES (1)")
                n = second.exec_driver_sql("SELECT n FROM stock").scalar()
                second.exec_driver_sql(f"UPDATE stock SET n = {n - 1}")
                pagefold.note_effects()
                first_writes_first or first.exec_driver_sql("INSERT INTO log VALUES (1)")
                first.commit(), second.commit()
            self.assertEqual((column("SELECT n FROM stock"), column("SELECT * FROM log")), ([99], [1]))

    def test_one_that_writes_is_handed_the_lock(self):
        for write in [
            lambda: self.write(engine, "INSERT INTO log VALUES (1)"),
            lambda: self.write(sessions, "INSERT INTO log VALUES (1)"),
            lambda: pagefold.sqlalchemy.transaction(engine, lambda db: db.exec_driver_sql("INSERT INTO log VALUES (1)")),
        ]:
            self.setUp()
            with sessions() as session:
                stock = session.get(MappedStock, 1)
                write()
                stock.n -= 1
                session.commit()
            self.assertEqual((column("SELECT * FROM log"), column("SELECT n FROM stock")), ([1], [99]))

    def test_methods_that_are_said_to_read_take_no_lock_and_write_only_through_a_function(self):
        self.expected_losses = 1

        def view():
            with sessions() as session:
                stock = session.get(MappedStock, 1)
                self.race()
                pagefold.sqlalchemy.transaction(engine, lambda db: db.exec_driver_sql("INSERT INTO log VALUES (1)"))
                stock.n -= 1
                self.assertRaisesRegex(sqlalchemy.exc.OperationalError, "readonly", session.commit)

        under_middleware(view, "GET", reading_methods=["GET"])
        self.assertEqual((self.losses, column("SELECT * FROM log"), column("SELECT n FROM stock")), (1, [1], [50]))

    def test_the_body_is_read_before_the_application_runs(self):
        sent = io.BytesIO(b"order and more")
        application = pagefold.sqlalchemy.RetryMiddleware(lambda it, _: [b"%d " % sent.tell(), it["wsgi.input"].read()])
        self.assertEqual(request(application, CONTENT_LENGTH="5", **{"wsgi.input": sent}), b"5 order")


class AsOnALocalFile(Case):
    """These are busy on Pagefold, and on a file with default settings too."""

    def each_place(self, **options):
        for connect, name in (sqlite3.connect, "plain.db"), (pagefold.connect, "plain"):
            with self.subTest(name):
                first, second = (connect(name, isolation_level=None, timeout=0.1, **options) for _ in range(2))
                first.executescript("DROP TABLE IF EXISTS t; CREATE TABLE t(n); INSERT INTO t VALUES (1), (2), (3)")
                yield first, second
                first.close(), second.close()

    def test_a_wait_for_the_lock_ends_with_the_timeout(self):
        for first, second in self.each_place():
            second.execute("INSERT INTO t VALUES (4)")
            first.execute("BEGIN IMMEDIATE")
            self.assertRaisesRegex(sqlite3.OperationalError, "locked", second.execute, "BEGIN IMMEDIATE")

    def test_beside_a_cursor_with_unfetched_rows_one_of_two_writers_is_busy(self):
        for first, second in self.each_place(factory=sqlite3.Connection):
            (cursor := first.execute("SELECT n FROM t")).fetchone()
            with self.assertRaisesRegex(sqlite3.OperationalError, "locked"):
                second.execute("UPDATE t SET n = n * 2")
                pagefold.transaction(first, lambda first=first: first.execute("UPDATE t SET n = n * 3"), timeout=0.1)
            cursor.close()


if __name__ == "__main__":
    unittest.main()
