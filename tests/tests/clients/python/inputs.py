"""A repeat starts from the same inputs, and from nothing that the lost call has read. Or else there is none."""

import csv
import functools
import io
import os
import sqlite3
import threading
import unittest

import pagefold
import pagefold.django
import pagefold.sqlalchemy
import sqlalchemy
from shop import Base, Case, MappedSale, Sale, Stock, column, engine, execute, rival, serve, sessions

# isort: split
from django.contrib.auth.models import User
from django.http import HttpResponse
from django.test import Client, override_settings
from django.utils.decorators import method_decorator
from django.utils.functional import SimpleLazyObject
from django.views import View
from pagefold.django import concurrent
from sqlalchemy import orm
from sqlalchemy.exc import InvalidRequestError


class Inputs(Case):
    expected_losses = 1

    def log_and_sell(self, line):
        execute("SELECT 1").execute("INSERT INTO log VALUES (%s)", [line])
        self.sell(execute)

    def assert_logged(self, line, losses=1):
        self.assertEqual(column("SELECT * FROM log"), [line])
        self.assert_sold_once(calls=losses + 1, losses=losses)
        self.setUp()

    def assert_not_repeated(self, work):
        with self.assertRaises(Exception) as caught:
            pagefold.django.transaction(work)
        self.assertTrue(pagefold.is_busy(caught.exception))
        self.assertEqual((self.calls, column("SELECT * FROM log")), (1, []))
        self.setUp()


class Streams(Inputs):
    def test_a_view_reads_its_body_again(self):
        for read in [
            lambda it: it.read(),
            lambda it: it.body,
            lambda it: b"".join(it),
            lambda it: it.read(2) + it.readline() + it.read(99),
            lambda it: it.META["wsgi.input"].read(7),
        ]:
            serve(concurrent(lambda it, read=read: self.log_and_sell(read(it))), data=b"ann\nbob", content_type="text/plain")
            self.assert_logged(b"ann\nbob")

    def test_and_its_upload_whoever_has_parsed_the_form_and_though_it_closes_the_file(self):
        def save(request):
            with request.FILES["list"] as file:
                self.log_and_sell(file.read())

        for view in [
            concurrent(save),
            lambda it: it.POST is None or concurrent(save)(it),
            lambda it: pagefold.django.transaction(lambda: save(it)),
        ]:
            serve(view, data={"list": io.BytesIO(b"ann")})
            self.assert_logged(b"ann")
        with override_settings(FILE_UPLOAD_MAX_MEMORY_SIZE=1):
            serve(concurrent(save), data={"list": io.BytesIO(b"ann")})
            self.assert_logged(b"ann")
            self.expected_losses = 0
            serve(lambda it: it.POST is None or concurrent(save)(it), data={"list": io.BytesIO(b"ann")})
            self.assert_logged(b"ann", losses=0)

    def test_a_file_is_read_under_the_lock_and_never_moved(self):
        self.expected_losses = 0
        (file := io.StringIO("name\nann")).readline()
        file.seek = lambda *_: self.fail("another thread may be using it")
        pagefold.django.transaction(lambda: self.log_and_sell(file.read()))
        self.assert_logged("ann", losses=0)

    def test_what_can_be_read_only_once_is_read_under_the_lock(self):
        self.expected_losses = 0
        reader, writer = os.pipe()
        os.write(writer, b"a"), os.close(writer)
        with open(reader) as pipe:
            for rows in iter("a"), (it for it in "a"), csv.reader(["a"]), pipe, pagefold.connect("ledger").execute("SELECT 'a'"):
                pagefold.django.transaction(lambda rows=rows: self.log_and_sell("".join(row[0] for row in rows)))
                self.assert_logged("a", losses=0)

    def test_a_proxy_with_every_special_method_is_not_taken_for_one(self):
        proxy = type("Proxy", (), {"__class__": property(lambda _: str), "__next__": None, "name": "ann"})()
        pagefold.django.transaction(lambda: self.log_and_sell(proxy.name))
        self.assert_logged("ann")

    def test_an_output_that_can_only_be_written_is_no_input(self):
        output = io.TextIOBase.register(type("Output", (), {"write": len}))()
        pagefold.django.transaction(lambda: self.log_and_sell(output.write("ann")))
        self.assert_logged(3)

    def test_there_is_no_repeat_once_an_input_is_used_up(self):
        guests, order = ["ann"], {"guests": ["ann"]}
        self.assert_not_repeated(lambda: self.log_and_sell(guests.pop() if guests else ""))
        self.assert_not_repeated(lambda: self.log_and_sell(order["guests"].pop() if order["guests"] else ""))
        self.assert_not_repeated(functools.partial(lambda it: self.log_and_sell(it.pop("guest", "")), {"guest": "ann"}))

    def test_a_cursor_that_the_lost_call_has_left_open_does_not_make_the_next_lose(self):
        db = pagefold.connect("shop")
        db.executescript("INSERT INTO log VALUES (1), (2), (3)")
        (shared := sqlite3.Cursor(db)).execute("SELECT * FROM log").fetchall()
        pagefold.transaction(db, lambda: (self.sell(db.execute), shared.execute("SELECT * FROM log").fetchone()), timeout=10)
        self.assert_sold_once(calls=2, losses=1)


class Django(Inputs):
    def test_what_an_older_object_has_loaded_for_the_lost_call_is_read_again(self):
        class Service:
            stock = None

            def by_hand(self):
                self.stock = self.stock or Stock.objects.get()
                return self.stock.n

        def hidden(value):
            (local := threading.local()).value = value
            return local

        for make, read in [
            (lambda: Sale(stock_id=1), lambda it: it.stock.n),
            (lambda: Stock.objects.defer("n").get(), lambda it: it.n),
            (lambda: Stock.objects.values_list("n", flat=True), sum),
            (dict, lambda it: it.setdefault("stock", Stock.objects.get()).n),
            (Service, Service.by_hand),
            (lambda: hidden(Sale(stock_id=1)), lambda it: it.value.stock.n),
            (lambda: hidden(Stock.objects.defer("n").get()), lambda it: it.value.n),
            (lambda: hidden(Stock.objects.values_list("n", flat=True)), lambda it: sum(it.value)),
        ]:
            with self.subTest(line=read is sum or read.__code__.co_firstlineno):
                self.setUp()
                concurrent(lambda older, read=read: self.log_and_sell(read(older)))(make())
                self.assert_logged(50)

    def test_a_cache_that_others_may_share_is_filled_under_the_lock(self):
        self.expected_losses = 0
        cached = functools.cache(lambda: Stock.objects.get().n)
        service = type("Service", (), {"n": functools.cached_property(lambda _: Stock.objects.get().n)})()
        lazy = SimpleLazyObject(Stock.objects.get)
        for read in cached, lambda: service.n, lambda: lazy.n:
            pagefold.django.transaction(lambda read=read: self.log_and_sell(read()))
            self.assert_logged(100, losses=0)

    def test_a_change_to_an_older_object_stays_and_stops_the_repeat(self):
        stock = Stock.objects.get()
        stock.orders = ({"ann": 1},)
        self.assert_not_repeated(lambda: self.log_and_sell(setattr(stock, "n", stock.n - 1)))
        self.assert_not_repeated(lambda: self.log_and_sell(stock.orders[0].pop("ann", 2)))
        self.assertEqual((stock.n, stock.orders), (99, ({},)))

    def test_a_class_based_view_keeps_nothing_on_itself_or_its_request(self):
        case = self

        @method_decorator(concurrent, name="dispatch")
        class Buy(View):
            def post(self, request):
                n = Stock.objects.get().n
                case.log_and_sell(vars(self).setdefault("n", n) + vars(request).setdefault("n", n))
                return HttpResponse()

        serve(Buy.as_view())
        self.assert_logged(100)

    def test_a_view_reads_its_user_inside_the_transaction(self):
        def view(request):
            name = request.user.first_name
            self.calls or self.assertTrue(rival("UPDATE auth_user SET first_name = 'new'", 30_000))
            self.log_and_sell(name)

        (client := Client()).force_login(User.objects.create(username="ann", first_name="old"))
        serve(concurrent(view), client=client)
        self.assert_logged("new")


class Guest(Base):
    __tablename__ = "guests"
    credits: orm.Mapped[int]
    visits = orm.relationship("Visit", back_populates="guest")


class Visit(Base):
    __tablename__ = "visits"
    guest_id = orm.mapped_column(sqlalchemy.ForeignKey("guests.id"))
    guest = orm.relationship(Guest, back_populates="visits")


class SQLAlchemy(Inputs):
    def transaction(self, work):
        return pagefold.sqlalchemy.transaction(sessions, lambda it: (work(it), self.sell(it.connection().exec_driver_sql))[0])

    def older_guest(self, *options):
        Base.metadata.create_all(engine)
        pagefold.connect("shop").executescript("DELETE FROM visits; REPLACE INTO guests(id, credits) VALUES (1, 5)")
        with sessions() as session:
            return session.get(Guest, 1, options=options)

    def test_saving_an_older_object_in_bulk_is_an_error_on_the_first_call(self):
        older = MappedSale()
        with self.assertRaisesRegex(InvalidRequestError, "make or load"):
            self.transaction(lambda it: it.bulk_save_objects([older], return_defaults=True))
        self.transaction(lambda it: it.bulk_save_objects([MappedSale()], return_defaults=True))
        self.assertEqual(column("SELECT buyer FROM sales"), ["rival", "me", "me"])

    def test_a_mapping_does_not_keep_the_id_that_has_gone_to_the_winner(self):
        rows = [{"buyer": "ann"}]
        self.transaction(lambda it: it.bulk_insert_mappings(MappedSale, rows, return_defaults=True))
        self.assertEqual(column("SELECT buyer FROM sales"), ["rival", "ann", "me"])

    def test_a_new_object_may_refer_to_an_older_one(self):
        for options in [], [orm.selectinload(Guest.visits)]:
            self.setUp()
            guest = self.older_guest(*options)
            self.transaction(lambda it, guest=guest: (guest.credits, it.add(Visit(guest=guest))))
            self.assertEqual((self.calls, column("SELECT guest_id FROM visits")), (2, [1]))

    def test_that_one_hides_no_later_commit_from_the_functions_queries(self):
        guest = self.older_guest()
        pagefold.connect("shop").executescript("UPDATE guests SET credits = 0")
        self.assertEqual(self.transaction(lambda it: (it.add(Visit(guest=guest)), it.get(Guest, 1).credits)[1]), 0)

    def test_nor_from_its_relations(self):
        guest = self.older_guest(orm.selectinload(Guest.visits))
        pagefold.connect("shop").executescript("INSERT INTO visits(guest_id) VALUES (1)")
        self.assertEqual(self.transaction(lambda it: (it.add(Visit(guest=guest)), len(it.get(Guest, 1).visits))[1]), 2)

    def test_nor_can_it_be_changed_or_deleted_that_way(self):
        for work in [
            lambda it, guest: (setattr(guest, "credits", 4), it.add(Visit(guest=guest))),
            lambda it, guest: (it.add(Visit(guest=guest)), setattr(guest, "credits", 4)),
            lambda it, guest: it.delete(guest),
            lambda it, guest: it.merge(guest, load=False),
        ]:
            with self.assertRaisesRegex(InvalidRequestError, "make or load this Guest"):
                self.transaction(functools.partial(work, guest=self.older_guest()))
            self.assertEqual(column("SELECT credits FROM guests"), [5])


if __name__ == "__main__":
    unittest.main()
