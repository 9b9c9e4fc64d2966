"""Connecting from Python: bare, through the backend for Django, and through the dialect for SQLAlchemy."""

import multiprocessing
import os
import sqlite3
import subprocess
import sys
import unittest
from datetime import datetime

import django
import pagefold
import sqlalchemy
from django.conf import settings
from django.db import connection
from sqlalchemy.orm import Session

settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "counter"}})
django.setup()
db = pagefold.connect("counter", isolation_level=None)
db.execute("CREATE TABLE counter AS SELECT 0 AS n")


def count():
    return db.execute("SELECT n FROM counter").fetchall()[0][0]


def add(amount):
    pagefold.transaction(db, lambda: db.execute("UPDATE counter SET n = ?", [count() + amount]))


class Package(unittest.TestCase):
    def setUp(self):
        add(-count())

    def test_a_loop_round_a_function_that_keeps_losing_is_not_cut_short(self):
        loop, calls = db.execute("SELECT column1 FROM counter, (VALUES (1), (2), (3), (4))"), []

        def lose():
            calls.append(1)
            if len(calls) < 9:
                error = sqlite3.OperationalError("database is locked")
                error.sqlite_errorcode = sqlite3.SQLITE_BUSY
                raise error

        first = loop.fetchone()
        pagefold.transaction(db, lose, repeatable=True)
        self.assertEqual((len(calls), first, *loop), (9, (1,), (2,), (3,), (4,)))

    def test_sqlalchemy_turns_foreign_keys_off_wherever_it_would_on_a_file(self):
        def migrate(url, before, send, **options):
            engine = sqlalchemy.create_engine(url, **options)
            sqlalchemy.event.listen(engine, "connect", lambda it, _: it.execute("PRAGMA foreign_keys=ON"))
            with engine.begin() as mine:
                mine.connection.executescript("""
                    DROP TABLE IF EXISTS booking; DROP TABLE IF EXISTS guest; DROP TABLE IF EXISTS new;
                    CREATE TABLE guest(id INTEGER PRIMARY KEY); CREATE TABLE booking(guest REFERENCES guest ON DELETE CASCADE);
                    INSERT INTO guest VALUES (1); INSERT INTO booking VALUES (1)""")
            with Session(engine) as session:
                mine = session.connection()
                for sql in before:
                    mine.exec_driver_sql(sql).close()
                send(mine)("/* rebuild */ pragma foreign_keys = OFF")
                mine.exec_driver_sql("DROP TABLE guest")
                session.commit()
                return session.scalar(sqlalchemy.text("SELECT count(*) FROM booking"))

        own_connection = {"creator": lambda: pagefold.connect("hotel")}
        for before, left in [
            ([], 1),
            (["SELECT * FROM guest", "CREATE TABLE new AS SELECT * FROM guest"], 1),
            (["INSERT INTO guest VALUES (2)"], 0),
            (["SAVEPOINT a"], 0),
        ]:
            for send in (lambda it: it.exec_driver_sql), (lambda it: it.connection.execute):
                for url in "sqlite:///hotel.db", "sqlite+pagefold:///hotel":
                    self.assertEqual(migrate(url, before, send), left, (url, before))
            self.assertEqual(migrate(url, before, lambda it: it.exec_driver_sql, **own_connection), left)

    def test_sqlalchemy_validates_what_it_reads_after_a_pragma_or_past_its_own_methods(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter")
        for send in (lambda it: it.exec_driver_sql), (lambda it: it.connection.execute):
            with self.assertRaises(sqlalchemy.exc.OperationalError), engine.begin() as mine:
                mine.exec_driver_sql("PRAGMA foreign_keys=ON")
                [(n,)] = send(mine)("SELECT n FROM counter").fetchall()
                add(10)
                mine.exec_driver_sql(f"UPDATE counter SET n = {n + 1}")
        self.assertEqual(count(), 20)

    def test_sqlalchemy_can_start_with_a_statement_that_must_be_outside_a_transaction(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter?timeout=0.1")
        hasty = pagefold.connect("counter", isolation_level=None, timeout=0.1)
        with engine.connect() as mine:
            hasty.execute("BEGIN EXCLUSIVE")
            self.assertRaises(sqlalchemy.exc.OperationalError, mine.exec_driver_sql, "BEGIN EXCLUSIVE")
            hasty.execute("ROLLBACK")
            mine.exec_driver_sql("UPDATE counter SET n = 9")
        self.assertEqual(count(), 0)
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter?timeout=60")
        for n, sql in enumerate(["VACUUM", "PRAGMA synchronous = NORMAL", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"]):
            for end in sqlalchemy.Connection.rollback, sqlalchemy.Connection.commit:
                with engine.connect() as mine:
                    mine.exec_driver_sql(sql)
                    if "EXCLUSIVE" in sql:
                        self.assertRaises(sqlite3.OperationalError, hasty.execute, "UPDATE counter SET n = 9")
                    mine.exec_driver_sql("UPDATE counter SET n = n + 1")
                    end(mine)
            self.assertEqual(count(), n + 1)

    def test_djangos_shell_opens_the_database_and_no_file(self):
        connection.client.runshell(["UPDATE counter SET n = 3"])
        self.assertEqual((count(), os.path.exists("counter")), (3, False))

    def test_a_stale_reader_sees_what_its_process_wrote_with_another_token(self):
        reader = pagefold.connect("counter", staleness="1h", token="another")
        for n in 0, 1, 2:
            self.assertEqual(reader.execute("SELECT n FROM counter").fetchall(), [(n,)])
            add(1)

    def test_django_tests_get_a_database_of_their_own_and_leave_it_empty(self):
        name = connection.creation.create_test_db(verbosity=0, serialize=False)
        connection.cursor().execute("CREATE TABLE counter AS SELECT 9 AS n")
        connection.creation.destroy_test_db("counter", verbosity=0)
        self.assertEqual(
            pagefold.connect(name, mode="ro").execute("SELECT * FROM sqlite_schema").fetchall(), []
        )
        self.assertEqual((name, count()), ("test_counter", 0))

    def test_forked_workers_can_use_the_connection_that_they_inherit(self):
        with multiprocessing.get_context("fork").Pool(4) as pool:
            pool.map(add, [1] * 60)
        self.assertEqual(count(), 60)

    def test_a_datetime_opens_the_past(self):
        add(1)
        [(time,)] = db.execute("PRAGMA pagefold_time")
        add(1)
        past = pagefold.connect("counter", at=datetime.fromisoformat(time))
        self.assertEqual(past.execute("SELECT n FROM counter").fetchall(), [(1,)])

    def test_it_loads_into_a_python_that_cannot_load_extensions(self):
        program = """if True:
            import sqlite3
            class Plain(sqlite3.Connection):
                enable_load_extension = load_extension = property()
            connect = sqlite3.connect
            sqlite3.connect = lambda *arguments, **options: connect(*arguments, **options | {"factory": Plain})
            import pagefold
            pagefold.connect("counter", isolation_level=None).execute("UPDATE counter SET n = 7")
        """
        subprocess.run([sys.executable, "-c", program], check=True)
        self.assertEqual(count(), 7)


unittest.main()
