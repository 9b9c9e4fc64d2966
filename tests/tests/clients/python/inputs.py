"""A function that is not declared repeatable runs once, under the lock, so it may use its inputs up."""

import functools
import io
import sqlite3
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import pagefold
import pagefold.django
import pagefold.sqlalchemy
import sqlalchemy
from shop import PATIENT, Base, Case, MappedSale, Sale, Stock, column, engine, execute, rival, serve, sessions

# isort: split
from django.contrib.auth.models import User
from django.db import models
from django.test import Client
from pagefold.django import concurrent
from sqlalchemy import orm
from sqlalchemy.exc import InvalidRequestError


def on_bare(work, writers="many", **options):
    db = pagefold.connect("shop", writers=writers, timeout=0.1)
    return pagefold.transaction(db, lambda: work(db.execute), **options)


# Each gives a function a way to run SQL.
DRIVERS = [
    on_bare,
    functools.partial(on_bare, writers="one"),
    lambda work: pagefold.django.transaction(lambda: work(execute)),
    lambda work: concurrent(work)(execute),
    lambda work: pagefold.sqlalchemy.transaction(engine, lambda db: work(db.exec_driver_sql)),
    lambda work: pagefold.sqlalchemy.transaction(sessions, lambda it: work(it.connection().exec_driver_sql)),
]


def audit(**options):
    with pagefold.connect("shop", **{"timeout": 2.5, **options}) as db:
        db.execute("INSERT INTO log VALUES (1)")


def audit_in_pool():
    with ThreadPoolExecutor() as pool:
        pool.submit(audit).result()


class Once(Case):
    def each_driver(self):
        for driver in DRIVERS:
            self.setUp()
            yield driver

    def test_no_rival_gets_in_so_it_is_called_once(self):
        for driver in self.each_driver():
            order = {"cart": {"item": "hat"}}
            self.assertEqual(driver(lambda run, it=order: (it["cart"].pop("item", None), self.sell(run))[0]), "hat")
            self.assert_sold_once(calls=1)

    def test_if_it_loses_the_lock_it_is_busy_and_is_not_called_again(self):
        self.expected_losses = 1
        for driver in self.each_driver():
            with self.assertRaises(Exception) as caught:
                driver(lambda run: (audit(), self.sell(run)))
            self.assertTrue(pagefold.is_busy(caught.exception))
            self.assertEqual((self.calls, column("SELECT n FROM stock"), column("SELECT * FROM log")), (1, [50], [1]))

    def test_it_waits_for_the_lock_for_its_own_timeout(self):
        holder = pagefold.connect("shop", check_same_thread=False)
        holder.execute("BEGIN EXCLUSIVE")
        self.assertRaisesRegex(sqlite3.OperationalError, "locked", on_bare, self.sell, timeout=0)
        threading.Timer(0.5, holder.rollback).start()
        on_bare(self.sell)
        self.assert_sold_once(calls=1)

    def test_its_own_writes_on_other_connections_do_not_wait_for_it(self):
        for write in [
            audit,
            functools.partial(audit, isolation_level=None),
            functools.partial(audit, writers="one"),
            audit_in_pool,
            lambda: on_bare(lambda run: run("INSERT INTO log VALUES (1)")),
            lambda: execute("INSERT INTO log VALUES (1)", "second"),
        ]:
            for driver in self.each_driver():
                driver(lambda run, it=write: (run("UPDATE stock SET n = 7"), it(), run("INSERT INTO sales(buyer) VALUES (2)")))
                self.assertEqual(column("SELECT n || line || buyer FROM stock, log, sales"), ["712"])

    def test_nor_after_an_inner_transaction(self):
        for driver in self.each_driver():
            driver(lambda run: (run("SAVEPOINT a"), run("ROLLBACK TO a"), run("RELEASE a"), audit()))
            self.assertEqual(column("SELECT * FROM log"), [1])

    def test_its_reads_there_leave_it_the_lock(self):
        def read():
            with engine.begin() as db:
                db.exec_driver_sql("SELECT count(*) FROM log").all()
                self.calls == -1 and db.exec_driver_sql("UPDATE stock SET n = n + 1")

        # The process learns that this query leads to a write.
        self.calls = -1
        for _ in range(20):
            read()
        for driver in self.each_driver():
            driver(lambda run: (read(), column("SELECT * FROM log"), self.sell(run)))
            self.assert_sold_once(calls=1)

    def test_nor_does_it_give_way_to_a_thread_that_it_has_not_started(self):
        for driver in self.each_driver():
            with ThreadPoolExecutor() as pool:
                begun = threading.Event()
                other = pool.submit(lambda it=begun: (it.wait(), audit(timeout=0.1)))
                driver(lambda run, it=begun, other=other: (it.set(), other.exception(), self.sell(run)))
            self.assertTrue(pagefold.is_busy(other.exception()))
            self.assert_sold_once(calls=1)

    def test_greenlets_take_turns_whether_or_not_their_functions_are_repeatable(self):
        program = """if True:
            from gevent import monkey, joinall, spawn, sleep
            monkey.patch_all()
            import pagefold
            steps = []
            def run(repeatable):
                work = lambda: (steps.append("in"), sleep(0.02), steps.append("out"))
                pagefold.transaction(pagefold.connect("shop"), work, repeatable=repeatable)
            joinall([spawn(run, it) for it in (True, False, True, False)], raise_error=True)
            assert steps == ["in", "out"] * 4, steps"""
        subprocess.run([sys.executable, "-c", program], check=True)

    def test_or_to_anybody_after_an_effect(self):
        for driver in self.each_driver():
            driver(lambda run: (pagefold.note_effects(), self.assertRaises(sqlite3.Error, audit, timeout=0.1), self.sell(run)))
            self.assert_sold_once(calls=1)


class Wallet(models.Model):
    user = models.OneToOneField(User, models.DO_NOTHING)
    credits = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "wallets"


class Django(Case):
    def test_a_view_may_use_up_its_upload_and_its_session(self):
        def view(request):
            request.session["last"] = request.FILES["list"].read().decode()
            Sale.objects.create(buyer=request.session["last"], stock=Stock.objects.get())
            self.sell(execute)

        serve(concurrent(view), data={"list": io.BytesIO(b"ann")}, client=(client := Client()))
        self.assertEqual((client.session["last"], column("SELECT buyer FROM sales")), ("ann", ["ann", "me"]))

    def test_it_reads_its_user_inside_the_transaction_though_a_decorator_has_read_that(self):
        def decorated(request):
            user = request.user
            user.last_name, user.email, user.wallet.colour = "unsaved", "saved", "red"
            user.save(update_fields=["email"])
            self.assertTrue(rival("UPDATE auth_user SET first_name = 'new', email = ''; UPDATE wallets SET credits = 0", PATIENT))
            view(request)

        @concurrent
        def view(request):
            user = request.user
            seen.extend([user.first_name, user.last_name, user.email, user.wallet.credits, user.wallet.colour])

        seen, client, user = [], Client(), User.objects.create(username="ann", first_name="old")
        execute("CREATE TABLE wallets(id INTEGER PRIMARY KEY, user_id, credits)")
        Wallet.objects.create(user=user, credits=1)
        client.force_login(user)
        serve(decorated, client=client)
        self.assertEqual(seen, ["new", "unsaved", "", 0, "red"])


class Guest(Base):
    __tablename__ = "guests"
    credits: orm.Mapped[int]
    visits = orm.relationship("Visit", back_populates="guest")


class Visit(Base):
    __tablename__ = "visits"
    guest_id = orm.mapped_column(sqlalchemy.ForeignKey("guests.id"))
    guest = orm.relationship(Guest, back_populates="visits")


class SQLAlchemy(Case):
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
        self.assertEqual(column("SELECT buyer FROM sales"), ["me", "me"])

    def test_a_new_object_may_refer_to_an_older_one(self):
        for options in [], [orm.selectinload(Guest.visits)]:
            self.setUp()
            guest = self.older_guest(*options)
            self.transaction(lambda it, guest=guest: (guest.credits, it.add(Visit(guest=guest))))
            self.assertEqual((self.calls, column("SELECT guest_id FROM visits")), (1, [1]))

    def test_that_one_hides_no_later_commit_from_the_functions_queries(self):
        guest = self.older_guest()
        pagefold.connect("shop").executescript("UPDATE guests SET credits = 0")
        self.assertEqual(self.transaction(lambda it: (it.add(Visit(guest=guest)), it.get(Guest, 1).credits)[1]), 0)

    def test_nor_from_its_relations(self):
        guest = self.older_guest(orm.selectinload(Guest.visits))
        pagefold.connect("shop").executescript("INSERT INTO visits(guest_id) VALUES (1)")
        self.assertEqual(self.transaction(lambda it: (it.add(Visit(guest=guest)), len(it.get(Guest, 1).visits))[1]), 2)

    def test_a_repeatable_function_may_not_refer_to_it(self):
        guest = self.older_guest()
        with self.assertRaisesRegex(InvalidRequestError, "make or load this Guest"):
            pagefold.sqlalchemy.transaction(sessions, lambda it: it.add(Visit(guest=guest)), repeatable=True)
        self.assertEqual(column("SELECT guest_id FROM visits"), [])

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
