"""With either value of Python 3.12's `autocommit`, what is confirmed is saved, and what is rolled back is not."""

import contextlib
import itertools
import sqlite3
import unittest

import pagefold
import sqlalchemy
from django.db import Error, connections
from django.db.transaction import atomic
from shop import Case, column

URL = "sqlite+pagefold:///shop"


def engines(mode):
    yield sqlalchemy.create_engine(URL, connect_args={"autocommit": mode})
    yield sqlalchemy.create_engine(URL, creator=lambda: pagefold.connect("shop", autocommit=mode))
    listening = sqlalchemy.create_engine(URL)
    sqlalchemy.event.listen(listening, "connect", lambda db, _: setattr(db, "autocommit", mode))
    yield listening


def log_and_fail(run):
    run("INSERT INTO log VALUES ('failed')")
    raise ZeroDivisionError


class Autocommit(Case):
    def test_a_block_of_sqlalchemys_saves_what_it_would_on_a_file(self):
        for mode in True, False:
            for engine in engines(mode):
                self.setUp()
                with engine.begin() as it:
                    it.exec_driver_sql("INSERT INTO log VALUES ('confirmed')")
                with self.assertRaises(ZeroDivisionError), engine.begin() as it:
                    log_and_fail(it.exec_driver_sql)
                self.assertEqual(column("SELECT * FROM log"), ["confirmed"] + ["failed"] * mode)

    def test_so_does_one_with_a_listener_that_begins(self):
        for engine in engines(True):
            self.setUp()
            sqlalchemy.event.listen(engine, "begin", lambda it: it.exec_driver_sql("BEGIN"))
            with self.assertRaises(ZeroDivisionError), engine.begin() as it:
                log_and_fail(it.exec_driver_sql)
            with engine.begin() as it:
                it.exec_driver_sql("INSERT INTO log VALUES ('confirmed')")
            self.assertEqual(column("SELECT * FROM log"), ["confirmed"])

    def test_an_engine_that_commits_each_statement_still_does(self):
        for mode in True, False:
            with sqlalchemy.create_engine(URL, connect_args={"autocommit": mode}, isolation_level="AUTOCOMMIT").connect() as it:
                it.exec_driver_sql(f"INSERT INTO log VALUES ('{mode}')")
        self.assertEqual(column("SELECT * FROM log"), ["True", "False"])

    def test_a_function_is_one_transaction(self):
        for mode, repeatable in itertools.product([True, False], repeat=2):
            db = pagefold.connect("shop", autocommit=mode)
            ways = [(pagefold.transaction, db, lambda work, db=db: lambda: work(db.execute))]
            for engine in engines(mode):
                ways.append((pagefold.sqlalchemy.transaction, engine, lambda work: lambda on: work(on.exec_driver_sql)))
            for transaction, source, given in ways:
                self.setUp()
                self.expected_losses = int(repeatable)
                self.assertRaises(ZeroDivisionError, transaction, source, given(log_and_fail), repeatable=repeatable)
                transaction(source, given(self.sell), repeatable=repeatable)
                self.assert_sold_once(calls=1 + repeatable, losses=int(repeatable))
                self.assertEqual(column("SELECT * FROM log"), [])
            self.assertEqual((db.autocommit, db.in_transaction), (mode, not mode))

    def test_a_function_neither_saves_nor_drops_what_its_connection_has_done_before(self):
        db = pagefold.connect("shop", autocommit=False)
        for end, saved in (db.rollback, []), (db.commit, [1]):
            db.execute("INSERT INTO log VALUES (1)")
            self.assertRaisesRegex(sqlite3.ProgrammingError, "commit or roll back", pagefold.transaction, db, self.fail)
            end()
            self.assertEqual(column("SELECT * FROM log"), saved)

    def test_a_loop_that_catches_an_interruption_saves_no_half(self):
        db = pagefold.connect("shop", autocommit=False)
        db.create_function("stop", 0, db.interrupt)
        db.commit()
        for sql in "INSERT INTO log VALUES (1)", "INSERT INTO log SELECT stop() FROM sqlite_schema", "INSERT INTO log VALUES (2)":
            with contextlib.suppress(sqlite3.OperationalError):
                db.execute(sql)
        self.assertRaises(sqlite3.OperationalError, db.commit)
        db.rollback()
        with db:
            db.execute("INSERT INTO log VALUES (3)")
        self.assertEqual(column("SELECT * FROM log"), [3])

    def test_no_write_is_saved_alone_after_a_lost_commit_though_the_driver_begins_no_more(self):
        db = sqlite3.connect("file:shop?vfs=pagefold&writers=many", uri=True, autocommit=False)
        rival = pagefold.connect("shop", autocommit=True, writers="many")
        db.execute("INSERT INTO log SELECT count(*) FROM log")
        rival.execute("INSERT INTO log VALUES ('rival')")
        self.assertRaises(sqlite3.OperationalError, db.commit)
        for _ in range(3):
            self.assertRaises(sqlite3.Error, db.execute, "INSERT INTO log VALUES ('half')")
        db.rollback()
        with db:
            db.execute("INSERT INTO log VALUES ('whole')")
        self.assertEqual(column("SELECT * FROM log"), ["rival", "whole"])

    def test_a_function_refuses_a_stock_dialect_that_would_not_commit(self):
        stock = sqlalchemy.create_engine("sqlite:///file:shop?vfs=pagefold&uri=true", connect_args={"autocommit": True})
        self.assertRaisesRegex(sqlalchemy.exc.SQLAlchemyError, "autocommit", pagefold.sqlalchemy.transaction, stock, self.fail)

    def django(self, alias, mode):
        connection = connections[alias]
        connection.close()
        connection.settings_dict["OPTIONS"] = {"autocommit": mode}
        return connection

    def test_djangos_blocks_commit_and_roll_back(self):
        run = self.django("second", True).cursor().execute
        with atomic("second"):
            run("INSERT INTO log VALUES ('confirmed')")
        self.assertRaises(ZeroDivisionError, atomic("second")(log_and_fail), run)
        pagefold.django.transaction(lambda: self.sell(run), using="second")
        self.assert_sold_once(calls=1)
        self.assertEqual(column("SELECT * FROM log"), ["confirmed"])

    def test_django_refuses_where_it_would_never_commit(self):
        self.assertRaisesRegex(Error, "AUTOCOMMIT", self.django("second", False).cursor)
        self.django("file", True)
        self.assertRaisesRegex(sqlite3.Error, "AUTOCOMMIT", pagefold.django.transaction, self.fail, using="file")


unittest.main()
