"""What the Python package promises beyond its examples."""

import multiprocessing
import os
import sqlite3
import subprocess
import sys
import unittest
from datetime import datetime

import django
import sqlalchemy
from django.conf import settings
from django.db import connection, transaction

import pagefold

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
        self.attempts = 0

    def add_one_and_lose_twice(self, execute):
        [(n,)] = execute("SELECT n FROM counter").fetchall()
        self.attempts += 1
        if self.attempts <= 2:
            add(10)
        execute(f"UPDATE counter SET n = {n + 1}")

    def test_a_transaction_is_run_until_it_commits(self):
        mine = pagefold.connect("counter")
        pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(mine.execute))
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_django_loses_no_update(self):
        pagefold.retry(transaction.atomic(self.add_one_and_lose_twice))(connection.cursor().execute)
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_a_transaction_that_gives_up_says_why(self):
        mine = pagefold.connect("counter")
        with self.assertRaises(sqlite3.OperationalError) as caught:
            pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(mine.execute), timeout=0)
        self.assertIn("table counter", caught.exception.__notes__[0])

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

    def test_sqlalchemy_loses_no_update(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter", pool_size=1)

        @pagefold.retry
        def work():
            with engine.begin() as mine:
                self.add_one_and_lose_twice(mine.exec_driver_sql)

        work()
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_another_error_is_rolled_back_and_not_retried(self):
        def work():
            self.attempts += 1
            db.execute("UPDATE counter SET n = 5")
            db.execute("SELECT * FROM missing")

        self.assertRaises(sqlite3.OperationalError, pagefold.transaction, db, work)
        self.assertEqual((count(), self.attempts), (0, 1))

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
            sqlite3.connect = lambda *arguments, **options: connect(*arguments, factory=Plain, **options)
            import pagefold
            pagefold.connect("counter", isolation_level=None).execute("UPDATE counter SET n = 7")
        """
        subprocess.run([sys.executable, "-c", program], check=True)
        self.assertEqual(count(), 7)


unittest.main()
