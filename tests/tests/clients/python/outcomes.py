"""`transaction(fn)` returns only if its work is saved, and is busy only if none is."""

import os
import sqlite3
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pagefold
import pagefold.django
import pagefold.sqlalchemy
import shop
import sqlalchemy
from shop import Case, MappedSale, MappedStock, Sale, Stock, column, engine, execute, sessions

# isort: split
from django.db import DatabaseError, IntegrityError, connection, transaction
from django.db.transaction import TransactionManagementError

ENDS_TRANSACTION = "INSERT OR ROLLBACK INTO stock VALUES (1, 0)"

if ARE_REPEATABLE := os.environ["REPEATABLE"] == "yes":
    shop.declare_all_repeatable()


def be_busy(*_):
    holder = pagefold.connect("ledger")
    holder.execute("BEGIN EXCLUSIVE")
    try:
        pagefold.connect("ledger", timeout=0.01).execute("BEGIN EXCLUSIVE")
    finally:
        holder.rollback()


class Outcomes(Case):
    def assert_saved_and_not_busy(self, *call):
        with self.assertRaises(Exception) as caught:
            call[0](*call[1:])
        self.assertFalse(pagefold.is_busy(caught.exception))
        self.assertIsInstance(caught.exception, pagefold.AlreadySavedError)
        self.assertEqual(column("SELECT buyer FROM sales"), ["me"])


class Bare(Outcomes):
    def setUp(self):
        super().setUp()
        self.db = pagefold.connect("shop")

    def sell_in_block(self, times=1):
        with self.db:
            self.sell(self.db.execute, times)
        return "done"

    def test_a_function_may_be_one_block_of_the_connections(self):
        losses = self.expected_losses = int(ARE_REPEATABLE)
        self.assertEqual(pagefold.transaction(self.db, self.sell_in_block), "done")
        self.assert_sold_once(calls=losses + 1, losses=losses)

    def test_or_a_script_or_several_blocks(self):
        def blocks():
            for sql in "SELECT 1", "INSERT INTO log VALUES (2)", "DELETE FROM log WHERE 0", "INSERT INTO log VALUES (3)":
                with self.db:
                    self.db.execute(sql)
            self.db.execute("INSERT INTO log VALUES (4)")

        pagefold.transaction(self.db, lambda: self.db.executescript("INSERT INTO log VALUES (1)"))
        pagefold.transaction(self.db, blocks)
        self.assertEqual(column("SELECT * FROM log"), [1, 2, 3, 4])

    def test_it_does_not_return_if_a_later_transaction_was_rolled_back(self):
        def work(then):
            self.sell_in_block(0)
            self.db.execute("INSERT INTO log VALUES ('debit')")
            with suppress(sqlite3.IntegrityError):
                self.db.execute(ENDS_TRANSACTION)
            self.db.execute(then)

        for then in "INSERT INTO log VALUES ('credit')", "SELECT 1":
            self.assertRaisesRegex(sqlite3.Error, "only a part", pagefold.transaction, self.db, lambda it=then: work(it))
            self.assertEqual(column("SELECT * FROM log"), [])

    def test_what_fails_after_that_block_is_not_busy(self):
        self.assert_saved_and_not_busy(pagefold.transaction, self.db, lambda: (self.sell_in_block(0), be_busy()))

    def test_it_does_not_return_after_a_caught_error_has_rolled_it_back(self):
        def work(goes_on):
            self.db.execute("INSERT INTO log VALUES (1)")
            with suppress(sqlite3.IntegrityError), self.db:
                self.db.execute("INSERT INTO stock VALUES (1, 0)")
            goes_on and self.db.execute("INSERT INTO log VALUES (2)")

        for goes_on in False, True:
            self.assertRaises(sqlite3.OperationalError, pagefold.transaction, self.db, lambda it=goes_on: work(it))
            self.assertEqual(column("SELECT * FROM log"), [])

    def test_nor_if_it_has_then_saved_its_second_half(self):
        def work():
            self.db.execute("INSERT INTO log VALUES (1)")
            with suppress(sqlite3.IntegrityError):
                self.db.execute(ENDS_TRANSACTION)
            with self.db:
                self.db.execute("INSERT INTO log VALUES (2)")

        for self.db.isolation_level in "", None:
            self.assertRaisesRegex(sqlite3.OperationalError, "only a part", pagefold.transaction, self.db, work)


class CaughtError(Case):
    """SQLite rolls the whole transaction back if a write is interrupted, as it does in an outage."""

    def each_lost(self, begin="BEGIN"):
        for level in "", None:
            self.setUp()
            db = pagefold.connect("shop", isolation_level=level)
            db.create_function("stop", 0, db.interrupt)
            db.execute(begin), db.execute("INSERT INTO log VALUES (1)")
            self.assertRaises(sqlite3.OperationalError, db.execute, "INSERT INTO log SELECT stop() FROM stock, sqlite_schema")
            yield db

    def test_no_later_part_is_saved_and_the_commit_fails_once(self):
        for commit in "db.commit()", "db.__exit__(None, None, None)", "db.execute('COMMIT')", "db.executescript('')":
            for db in self.each_lost():
                with suppress(sqlite3.OperationalError):
                    db.executemany("INSERT INTO log VALUES (?)", [[2]])
                self.assertRaisesRegex(sqlite3.OperationalError, "nothing is saved", eval, commit, {"db": db})
                db.execute("INSERT INTO log VALUES (3)"), db.commit()
                self.assertEqual(column("SELECT * FROM log"), [3])

    def test_a_rollback_or_a_new_transaction_gets_over_it(self):
        for end in "db.in_transaction and db.rollback()", "db.execute('ROLLBACK')", "db.execute('BEGIN')":
            for db in self.each_lost():
                eval(end, {"db": db})
                db.execute("INSERT INTO log VALUES (3)"), db.commit()
                self.assertEqual(column("SELECT * FROM log"), [3])

    def test_one_that_a_savepoint_has_begun_needs_neither(self):
        for db in self.each_lost("SAVEPOINT whole"):
            db.execute("SAVEPOINT whole"), db.execute("INSERT INTO log VALUES (3)"), db.execute("RELEASE whole")
            self.assertEqual(column("SELECT * FROM log"), [3])


class Migration(Case):
    def test_one_that_alters_a_table_and_drops_it_unseen_is_checked(self):
        db = pagefold.connect("shop")
        db.executescript("CREATE TABLE a(id INTEGER PRIMARY KEY); CREATE TABLE b(id INTEGER PRIMARY KEY REFERENCES a(id))")
        db.executescript("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")
        self.addCleanup(db.executescript, "DROP TABLE b; DROP TABLE a")
        with self.assertRaises(IntegrityError), connection.schema_editor() as editor:
            editor.execute('ALTER TABLE "a" ADD COLUMN "x" integer NULL')
            editor.execute('CREATE INDEX "i" ON "b" ("id")')
            connection.connection.execute("DROP TABLE a")
        self.assertEqual(column("SELECT id FROM a"), [1])


class Django(Outcomes):
    def test_a_hooks_transaction_cannot_lose(self):
        pagefold.django.transaction(lambda: transaction.on_commit(transaction.atomic(lambda: self.sell(execute))))
        self.assert_sold_once(calls=1)

    def test_a_hooks_failure_is_not_busy(self):
        work = lambda: (Sale.objects.create(), transaction.on_commit(be_busy))  # noqa: E731
        self.assert_saved_and_not_busy(pagefold.django.transaction, work)

    def test_it_does_not_return_once_django_has_decided_to_roll_back(self):
        def work(mishap, then):
            Sale.objects.create()
            with suppress(IntegrityError):
                mishap()
            then()

        for mishap in lambda: Stock.objects.create(pk=1, n=0), connection.close, lambda: execute(ENDS_TRANSACTION):
            self.assertRaises(TransactionManagementError, pagefold.django.concurrent(work), mishap, int)
        self.assertRaises(DatabaseError, pagefold.django.concurrent(work), mishap, Sale.objects.create)
        self.assertEqual(column("SELECT id FROM sales"), [])

    def test_unless_the_function_has_asked_for_that(self):
        self.assertEqual(pagefold.django.transaction(lambda: (Sale.objects.create(), transaction.set_rollback(True), 7)[2]), 7)
        self.assertEqual(column("SELECT id FROM sales"), [])

    def test_an_error_that_an_inner_block_has_undone_leaves_the_rest(self):
        def work():
            with suppress(IntegrityError), transaction.atomic():
                Stock.objects.create(pk=1, n=0)
            Sale.objects.create()

        pagefold.django.transaction(work)
        self.assertEqual(column("SELECT buyer FROM sales"), ["me"])


class PlainAtomic(Case):
    def place(self, then=int):
        def refuse_undoing(run, sql, *more):
            with connection.wrap_database_errors:
                return be_busy() if sql.startswith("ROLLBACK TO") else run(sql, *more)

        with connection.execute_wrapper(refuse_undoing), transaction.atomic():
            Sale.objects.create()
            with suppress(KeyError), transaction.atomic():
                raise KeyError
            then()

    def test_it_is_busy_if_an_inner_block_could_not_be_undone(self):
        for then in int, Sale.objects.count:
            try:
                raise ValueError("one that is being handled is not the block's own")
            except ValueError:
                with self.assertRaises(DatabaseError) as caught:
                    self.place(then)
            self.assertTrue(pagefold.is_busy(caught.exception))
        transaction.atomic(Sale.objects.create)()
        self.assertEqual(column("SELECT buyer FROM sales"), ["me"])

    def test_unless_it_was_to_be_rolled_back_anyway(self):
        self.assertRaises(ZeroDivisionError, self.place, lambda: 1 / 0)
        self.place(lambda: transaction.set_rollback(True))
        self.assertEqual(column("SELECT id FROM sales"), [])

    def test_logging_a_statement_sends_no_other(self):
        self.expected_losses = 1
        with self.assertRaises(sqlite3.OperationalError) as caught, transaction.atomic():
            self.sell(execute)
            try:
                connection.connection.commit()
            finally:
                logged = connection.ops.last_executed_query(None, "SELECT %s, %s", ["it's", 1])
        self.assertEqual((pagefold.is_busy(caught.exception), logged), (True, "SELECT 'it''s', 1"))


class SQLAlchemy(Outcomes):
    def test_a_listeners_failure_is_not_busy(self):
        sqlalchemy.event.listen(session := sessions(), "after_commit", be_busy)
        self.assert_saved_and_not_busy(pagefold.sqlalchemy.transaction, session, lambda it: it.add(MappedSale()))
        self.assertEqual(session.get(MappedStock, 1).n, 100)

    def test_nor_is_one_after_the_functions_own_commit(self):
        work = lambda it: (it.add(MappedSale()), it.commit(), be_busy())  # noqa: E731
        self.assert_saved_and_not_busy(pagefold.sqlalchemy.transaction, sessions, work)

    def test_it_does_not_return_after_a_caught_error_has_rolled_it_back(self):
        def flush(session):
            session.add_all([MappedSale(), MappedStock(id=1, n=0)])
            with suppress(sqlalchemy.exc.IntegrityError):
                session.flush()

        def go_on(db):
            with suppress(sqlalchemy.exc.IntegrityError):
                db.exec_driver_sql(ENDS_TRANSACTION)
            db.exec_driver_sql("INSERT INTO sales(buyer) VALUES ('me')")

        for call in (sessions, flush), (engine, go_on):
            self.assertRaisesRegex(sqlalchemy.exc.SQLAlchemyError, "has ended", pagefold.sqlalchemy.transaction, *call)
        self.assertEqual(column("SELECT id FROM sales"), [])


class TwoBinds(Case):
    def sessions(self, name):
        """Stock is bound to a second engine."""
        self.other = sqlalchemy.create_engine(f"sqlite+pagefold:///{name}")
        return sqlalchemy.orm.sessionmaker(engine, binds={MappedStock: self.other})

    def sell_object(self, session):
        session.get(MappedStock, 1).n -= 1
        session.add(MappedSale())

    def test_the_error_says_what_is_saved_if_the_later_commit_fails(self):
        def fail_second(connection):
            commits.append(connection)
            if len(commits) == 2:
                be_busy()

        def sell_on_one(session):
            session.execute(sqlalchemy.text("SELECT * FROM log"))
            session.get(MappedStock, 1).n -= 1

        for work in [self.sell_object] + [sell_on_one] * 8:
            self.setUp()
            commits, source = [], self.sessions("ledger")
            for bind in engine, self.other:
                sqlalchemy.event.listen(bind, "commit", fail_second)
            with self.assertRaises(sqlite3.OperationalError) as caught:
                pagefold.sqlalchemy.transaction(source, work, repeatable=False)
            sqlalchemy.event.remove(engine, "commit", fail_second)
            saved = 100 - column("SELECT n FROM stock", "ledger")[0] + len(column("SELECT id FROM sales"))
            told = pagefold.is_busy(caught.exception), "only a part" in str(caught.exception)
            self.assertEqual((saved, *told), (1, False, True) if saved else (0, True, False))

    def test_one_to_the_same_database_writes_under_the_lock_that_the_first_has_read_under(self):
        def work(session):
            n = session.scalar(sqlalchemy.text("SELECT n FROM stock"))
            session.execute(sqlalchemy.update(MappedStock).values(n=n - 1))

        def let_rival_in(connection, cursor, sql, *_):
            self.race(9)

        source = self.sessions("shop")
        sqlalchemy.event.listen(self.other, "after_cursor_execute", let_rival_in)
        pagefold.sqlalchemy.transaction(source, work)
        self.assertEqual((self.losses, column("SELECT n FROM stock")), (0, [99]))

    def test_one_database_is_not_written_through_both(self):
        with self.assertRaisesRegex(sqlalchemy.exc.SQLAlchemyError, "two binds"):
            pagefold.sqlalchemy.transaction(self.sessions("shop"), self.sell_object)
        self.assertEqual((column("SELECT n FROM stock"), column("SELECT id FROM sales")), ([100], []))


class SecondConnection(Case):
    def test_a_session_that_has_read_for_a_function_is_still_of_use(self):
        def work(session):
            n = outer.scalar(sqlalchemy.text("SELECT n FROM stock"))
            session.execute(sqlalchemy.update(MappedStock).values(n=n - 1))
            self.calls += 1
            session.commit()

        with sessions() as outer:
            pagefold.sqlalchemy.transaction(sessions, work)
            self.assertEqual(outer.scalar(sqlalchemy.text("SELECT 7")), 7)
        self.assertEqual((self.calls, column("SELECT n FROM stock")), (1 + ARE_REPEATABLE, [99]))

    def test_a_function_may_read_and_then_write_there(self):
        for run in pagefold.connect("shop", isolation_level=None).execute, lambda sql: execute(sql, "second"):
            pagefold.django.transaction(lambda run=run: (run("SELECT * FROM log").fetchall(), run("INSERT INTO log VALUES (1)")))
        self.assertEqual(column("SELECT * FROM log"), [1, 1])

    def second_connections(self):
        """Ways to run SQL beside the function's connection, each with the way to end a transaction there."""
        bare, django, core = pagefold.connect("shop", isolation_level=None), shop.connections["second"], engine.connect()
        self.addCleanup(core.close)
        yield bare.execute, bare.commit
        yield lambda sql: execute(sql, "second"), django.commit
        yield core.exec_driver_sql, core.commit

    def take_one(self, run, and_then=lambda: None, **options):
        def work():
            [(n,)] = run("SELECT n FROM stock").fetchall()
            and_then()
            execute(f"UPDATE stock SET n = {n - 1}")

        pagefold.django.transaction(work, **options)

    def test_it_then_lacks_the_lock_that_guards_those_reads_and_saves_nothing_of_its_own(self):
        for run, end in self.second_connections():
            with self.assertRaisesRegex(sqlite3.OperationalError, "lacks the lock"):
                self.take_one(run, lambda run=run, end=end: (run("INSERT INTO log VALUES (1)"), end()), repeatable=False)
        self.assertEqual((column("SELECT * FROM log"), column("SELECT n FROM stock")), ([1, 1, 1], [100]))

    def test_nor_can_it_commit_that_by_itself(self):
        own, second = pagefold.connect("shop"), pagefold.connect("shop", isolation_level=None)

        def work():
            [(n,)] = second.execute("SELECT n FROM stock").fetchall()
            second.execute("INSERT INTO log VALUES (1)")
            with own:
                own.execute("UPDATE stock SET n = ?", [n - 1])

        self.assertRaisesRegex(sqlite3.OperationalError, "lacks the lock", pagefold.transaction, own, work, repeatable=False)
        self.assertEqual(column("SELECT n FROM stock"), [100])

    def test_a_function_is_refused_rows_of_an_older_snapshot(self):
        for run, end in self.second_connections():
            run("BEGIN")
            self.take_one(run)
            self.assertRaisesRegex(Exception, "older snapshot", self.take_one, run)
            end()
            self.take_one(run)
            end()
        self.assertEqual(column("SELECT n FROM stock"), [94])

    def test_so_is_its_job_on_a_thread_that_has_kept_a_session(self):
        with ThreadPoolExecutor(1) as pool, sessions() as session:

            def run(sql):
                return pool.submit(lambda: session.execute(sqlalchemy.text(sql)).freeze()).result()()

            self.take_one(run, repeatable=False)
            self.assertRaisesRegex(Exception, "older snapshot", self.take_one, run, repeatable=False)
            session.close()
            self.take_one(run, repeatable=False)
        self.assertEqual(column("SELECT n FROM stock"), [98])

    def test_but_it_may_read_the_past(self):
        past = pagefold.connect("shop", version=column("PRAGMA pagefold_version")[0])
        execute("UPDATE stock SET n = 0")
        self.take_one(past.execute)
        self.assertEqual(column("SELECT n FROM stock"), [99])

    def test_a_stock_dialect_pools_no_lost_transaction(self):
        stock = sqlalchemy.create_engine("sqlite:///file:shop?vfs=pagefold&uri=true")
        with stock.connect() as first:
            first.exec_driver_sql("INSERT INTO log SELECT n FROM stock")
            self.assertTrue(shop.rival(wait_ms=shop.PATIENT))
            self.assertRaises(sqlalchemy.exc.OperationalError, first.commit)
        with stock.begin() as second:
            second.exec_driver_sql("INSERT INTO log SELECT n FROM stock")
        self.assertEqual(column("SELECT * FROM log"), [50])


if __name__ == "__main__":
    unittest.main()
