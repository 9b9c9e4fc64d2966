"""Python's drivers, for the cases of ../bookings.rs."""

import sqlite3
import sys
from contextlib import contextmanager, suppress
from functools import partial

import django
import pagefold
import pagefold.django
import pagefold.sqlalchemy
import sqlalchemy
from django.conf import settings
from django.db import connection, transaction

billing = pagefold.connect("billing", isolation_level=None, timeout=30)


class Declined(Exception):
    pass


class Bare:
    def __init__(self):
        self.db = pagefold.connect("hotel")
        self.execute, self.commit, self.rollback = self.db.execute, self.db.commit, self.db.rollback

    def transaction(self, work, **options):
        pagefold.transaction(self.db, work, **options)

    def block(self):
        return self.db

    def begin(self):
        self.execute("BEGIN")

    @contextmanager
    def inner(self):
        self.execute("SAVEPOINT inner")
        try:
            yield
        except Declined:
            self.execute("ROLLBACK TO inner")
        self.execute("RELEASE inner")

    def on_commit(self, hook):
        self.commit()
        with self.db:
            hook(self.execute)


class Django:
    def __init__(self):
        settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "hotel"}})
        django.setup()
        self.transaction, self.block, self.inner = pagefold.django.transaction, transaction.atomic, transaction.atomic
        self.commit = transaction.commit

    def execute(self, sql):
        connection.cursor().execute(sql)

    def begin(self):
        transaction.set_autocommit(False)

    def rollback(self):
        transaction.rollback()
        transaction.set_autocommit(True)

    def on_commit(self, hook):
        transaction.on_commit(transaction.atomic(lambda: hook(self.execute)))


class SQLAlchemy:
    def __init__(self):
        self.engine = sqlalchemy.create_engine("sqlite+pagefold:///hotel")
        it = self.session = sqlalchemy.orm.Session(self.engine)
        self.block, self.begin, self.inner, self.commit, self.rollback = it.begin, it.begin, it.begin_nested, it.commit, it.close

    def transaction(self, work, **options):
        pagefold.sqlalchemy.transaction(self.session, lambda _: work(), **options)

    def execute(self, sql):
        self.session.execute(sqlalchemy.text(sql))

    def on_commit(self, hook):
        def listener(_):
            with self.engine.begin() as db:
                hook(db.exec_driver_sql)

        sqlalchemy.event.listen(self.session, "after_commit", listener, once=True)


def serve(driver, guest):
    def book():
        driver.execute(f"INSERT INTO bookings SELECT '{guest}', taken FROM rooms")
        driver.execute("UPDATE rooms SET taken = 1 * taken + 1")

    def nested():
        with driver.inner():
            book()
        with suppress(Declined), driver.inner():
            book()
            raise Declined

    repeatably, request = partial(driver.transaction, repeatable=True), {"form": {"step": book}}
    match guest.partition("-")[0]:
        case "once":
            driver.transaction(lambda: request["form"].pop("step", int)())
        case "function":
            repeatably(book)
        case "nested":
            repeatably(nested)
        case "charged":
            repeatably(lambda: (billing.execute("INSERT INTO charges VALUES (?)", [guest]), book()))
        case "block":
            with driver.block():
                book()
        case "handle":
            try:
                driver.begin(), book(), driver.commit()
            finally:
                driver.rollback()
        case "hook":
            repeatably(lambda: (book(), driver.on_commit(lambda execute: execute("UPDATE rooms SET cleaned = taken"))))


def outcome(driver, guest):
    try:
        serve(driver, guest)
    except Exception as error:
        if pagefold.is_busy(error):
            return "busy"
        if getattr(error.__cause__ or error, "sqlite_errorcode", 0) == sqlite3.SQLITE_IOERR_FSYNC:
            return "unknown"
        if not isinstance(error, pagefold.AlreadySavedError):
            raise
    return "saved"


chosen = {"sqlite3": Bare, "django": Django, "sqlalchemy": SQLAlchemy}[sys.argv[1]]()
for name in sys.argv[2:]:
    print(outcome(chosen, name), name)
