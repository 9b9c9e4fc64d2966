"""What the Python package promises beyond its examples."""

import contextvars
import multiprocessing
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import django
import sqlalchemy
from django.conf import settings
from django.db import OperationalError, connection, transaction
from sqlalchemy.orm import Session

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
            # The rival is another program, which is no part of the attempt.
            contextvars.Context().run(add, 10)
        execute(f"UPDATE counter SET n = {n + 1}")

    def test_a_transaction_is_run_until_it_commits(self):
        mine = pagefold.connect("counter")
        pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(mine.execute))
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_so_it_is_whatever_the_connection_makes_of_rows_and_texts(self):
        for name, factory in ("row_factory", lambda _, row: row[0]), ("row_factory", lambda _, row: {"n": row[0]}), ("text_factory", bytes):
            self.setUp()
            setattr(mine := pagefold.connect("counter"), name, factory)
            pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(sqlite3.Cursor(mine).execute))
            self.assertEqual((count(), self.attempts), (21, 3))

    def test_so_it_is_on_a_pools_connection(self):
        mine = sqlalchemy.pool.QueuePool(lambda: pagefold.connect("counter")).connect()
        pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(mine.execute))
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_so_it_is_if_the_reason_for_the_loss_cannot_be_read(self):
        mine = pagefold.connect("counter")
        mine.text_factory = lambda _: 1 / 0
        pagefold.transaction(mine, lambda: self.add_one_and_lose_twice(mine.execute))
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_django_loses_no_update(self):
        pagefold.retry(transaction.atomic(self.add_one_and_lose_twice))(connection.cursor().execute)
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_a_function_that_has_committed_is_not_run_again(self):
        hasty = pagefold.connect("counter", timeout=0.1)

        def busy():
            db.execute("BEGIN EXCLUSIVE")
            with self.assertRaises(sqlite3.OperationalError) as caught:
                hasty.execute("BEGIN EXCLUSIVE")
            db.execute("ROLLBACK")
            raise OperationalError from caught.exception

        @transaction.atomic
        def with_hook():
            connection.cursor().execute("UPDATE counter SET n = n + 1")
            transaction.on_commit(busy)

        for work in with_hook, lambda: (add(1), busy()):
            self.assertRaises(OperationalError, pagefold.retry(work, timeout=5))
        self.assertEqual(count(), 2)

    def test_nor_is_one_that_has_committed_on_a_bare_connection(self):
        @pagefold.retry
        @transaction.atomic
        def work():
            pagefold.connect("aside", isolation_level=None).execute(f"CREATE TABLE t{self.attempts}(a)")
            self.add_one_and_lose_twice(connection.cursor().execute)

        self.assertRaises(OperationalError, work)
        self.assertEqual((count(), self.attempts), (10, 1))

    def test_nor_is_one_whose_thread_or_job_has_committed(self):
        def in_thread(job):
            thread = threading.Thread(target=job)
            thread.start()
            thread.join()

        mine, aside = pagefold.connect("counter"), pagefold.connect("aside", isolation_level=None, check_same_thread=False)
        aside.execute("CREATE TABLE payment(a)")
        pay = lambda: aside.execute("INSERT INTO payment VALUES (1)")
        with ThreadPoolExecutor(1) as pool:
            in_pool = lambda job: pool.submit(job).result()
            for run in in_thread, in_pool, lambda job: in_thread(lambda: in_pool(job)), lambda job: in_pool(lambda: in_thread(job)):
                self.setUp()
                work = lambda job: (run(job), self.add_one_and_lose_twice(mine.execute))
                self.assertRaises(sqlite3.OperationalError, pagefold.transaction, mine, lambda: work(pay))
                self.assertEqual(self.attempts, 1)
                pagefold.transaction(mine, lambda: work(int))
                self.assertEqual((count(), self.attempts), (21, 3))

    def test_such_a_commit_is_noticed_though_another_copy_of_the_extension_came_first(self):
        program = """
import sqlite3, sys
first = sqlite3.connect(":memory:")
first.enable_load_extension(True)
first.load_extension(sys.argv[1])
import pagefold
pagefold.connect("aside", isolation_level=None).execute("CREATE TABLE beside_a_copy(a)")
assert pagefold._load.unreported_commits(False) == 1
"""
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run([sys.executable, "-c", program, shutil.copy(pagefold.EXTENSION, folder)], check=True)

    def test_a_transaction_that_has_made_way_and_lost_says_so_though_it_changed_no_row(self):
        mine, aside = pagefold.connect("counter"), pagefold.connect("aside")

        def work():
            mine.execute("SELECT n FROM counter").fetchall()
            mine.execute("CREATE TABLE unsaved(a)")
            # It takes the lock for the first, and makes way for the second.
            pagefold.transaction(aside, lambda: aside.execute("CREATE TABLE effect(a)"))
            add(1)

        self.assertRaises(sqlite3.OperationalError, pagefold.transaction, mine, work)
        self.assertEqual(count(), 1)

    def test_a_function_that_has_committed_only_reads_is_run_again(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter")

        @pagefold.retry
        def work():
            with engine.connect() as mine:
                mine.exec_driver_sql("SELECT n FROM counter").all()
                mine.commit()
                self.add_one_and_lose_twice(mine.exec_driver_sql)
                mine.commit()

        work()
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_a_reader_that_cannot_take_the_lock_may_still_have_effects(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter?mode=ro")

        @pagefold.retry
        def work():
            with engine.connect() as mine:
                n = mine.exec_driver_sql("SELECT n FROM counter").scalar()
                pagefold.note_effects()
                return n

        self.assertEqual(work(), 0)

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

    def test_sqlalchemy_loses_no_update_after_a_pragma(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter")

        @pagefold.retry
        def work():
            with engine.begin() as mine:
                mine.exec_driver_sql("PRAGMA foreign_keys=ON")
                self.add_one_and_lose_twice(mine.exec_driver_sql)

        work()
        self.assertEqual((count(), self.attempts), (21, 3))

    def test_sqlalchemy_can_start_with_a_statement_that_must_be_outside_a_transaction(self):
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter?timeout=0.1")
        hasty = pagefold.connect("counter", isolation_level=None, timeout=0.1)
        with engine.connect() as mine:
            hasty.execute("BEGIN EXCLUSIVE")
            self.assertRaises(sqlalchemy.exc.OperationalError, mine.exec_driver_sql, "BEGIN EXCLUSIVE")
            hasty.execute("ROLLBACK")
            self.assertTrue(mine.connection.in_transaction)
        engine = sqlalchemy.create_engine("sqlite+pagefold:///counter?timeout=60")
        for n, sql in enumerate(["VACUUM", "PRAGMA synchronous = NORMAL", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"]):
            for end in sqlalchemy.Connection.rollback, sqlalchemy.Connection.commit:
                with engine.connect() as mine:
                    mine.exec_driver_sql(sql)
                    self.assertTrue(mine.connection.in_transaction)
                    if "EXCLUSIVE" in sql:
                        self.assertRaises(sqlite3.OperationalError, hasty.execute, "UPDATE counter SET n = 9")
                    mine.exec_driver_sql("UPDATE counter SET n = n + 1")
                    end(mine)
            self.assertEqual(count(), n + 1)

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

    def test_retry_refuses_an_orm_that_is_too_old_for_its_hooks(self):
        for setup in [
            "import django.db.models as it; sys.modules['django'].VERSION = (2, 2, 28); del it.ForeignObjectRel",
            "import django.db.models as it; sys.modules['django'].VERSION = (3, 1, 14); del it.Model._prepare_related_fields_for_save",
            "import sqlalchemy.orm as it; sys.modules['sqlalchemy'].__version__ = '1.3.24'; del it.InstanceState",
        ]:
            with self.subTest(setup):
                program = f"import sys, pagefold; {setup}; pagefold.retry(print)('begun')"
                done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
                self.assertEqual(done.stdout, "")
                self.assertIn("pagefold.retry needs", done.stderr)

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
