"""What the tests of the Python package share: one database, its models in both ORMs, and a rival in another process."""

import logging
import subprocess
import unittest
from wsgiref.util import setup_testing_defaults

import django
import pagefold
import pagefold.django
import pagefold.sqlalchemy
import sqlalchemy
from django.conf import settings
from sqlalchemy import orm

# For how many milliseconds the rival waits, where it is to be kept out and where it is to get in.
HASTY, PATIENT = 100, 30_000

OURS = {"ENGINE": "pagefold.django", "NAME": "shop"}
settings.configure(
    ALLOWED_HOSTS=["*"],
    SECRET_KEY="test",
    ROOT_URLCONF=__name__,
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions"],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
    ],
    DATABASES={
        "default": {**OURS},
        "second": {**OURS},
        "ledger": {**OURS, "NAME": "ledger"},
        "file": {"ENGINE": "django.db.backends.sqlite3", "NAME": "file.db"},
    },
)
django.setup()
logging.getLogger("django").disabled = logging.getLogger("django.request").disabled = True

from django.core.management import call_command
from django.db import connections, models
from django.http import HttpResponse
from django.test import Client
from django.urls import path


class Stock(models.Model):
    n = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "stock"


class Sale(models.Model):
    buyer = models.TextField(default="me")
    stock = models.ForeignKey(Stock, models.DO_NOTHING, null=True)

    class Meta:
        app_label, db_table = "shop", "sales"


class Base(orm.DeclarativeBase):
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)


class MappedStock(Base):
    __tablename__ = "stock"
    n: orm.Mapped[int]


class MappedSale(Base):
    __tablename__ = "sales"
    buyer: orm.Mapped[str] = orm.mapped_column(default="me")


SCHEMA = """
    CREATE TABLE IF NOT EXISTS stock(id INTEGER PRIMARY KEY, n); CREATE TABLE IF NOT EXISTS log(line);
    CREATE TABLE IF NOT EXISTS sales(id INTEGER PRIMARY KEY, buyer, stock_id);
    DELETE FROM log; DELETE FROM sales; REPLACE INTO stock VALUES (1, 100)"""
call_command("migrate", verbosity=0)
engine = sqlalchemy.create_engine("sqlite+pagefold:///shop")
sessions = orm.sessionmaker(engine)
urlpatterns = []


def declare_all_repeatable():
    for it in pagefold.transaction, pagefold.django.transaction, pagefold.django.concurrent, pagefold.sqlalchemy.transaction:
        it.__kwdefaults__["repeatable"] = True


def rival(sql="UPDATE stock SET n = n / 2; INSERT INTO sales(buyer) VALUES ('rival')", wait_ms=HASTY, tries=9):
    """Whether another process could commit."""
    opening = [".load " + pagefold.EXTENSION, ".open file:shop?vfs=pagefold", f".timeout {wait_ms}"]
    done = subprocess.run(["sqlite3", ":memory:", *opening, f"BEGIN IMMEDIATE; {sql}; COMMIT"], capture_output=True, text=True)
    assert done.returncode == 0 or "locked" in done.stderr, done.stderr
    # It may have counted on an id that our open transaction has taken.
    return done.returncode == 0 or wait_ms == PATIENT and tries > 1 and rival(sql, wait_ms, tries - 1)


def column(sql, name="shop"):
    return [value for (value,) in pagefold.connect(name).execute(sql)]


def execute(sql, alias="default"):
    return connections[alias].cursor().execute(sql)


def serve(view, method="post", client=None, **options):
    """Django's response."""
    urlpatterns[:] = [path("", lambda request: view(request) or HttpResponse())]
    vars(urlpatterns[0].callback).update(getattr(view, "__dict__", {}))
    return getattr(client or Client(), method)("/", **options)


def request(application, method="POST", **environ):
    """The body from a WSGI application."""
    setup_testing_defaults(environ)
    return b"".join(application({**environ, "REQUEST_METHOD": method}, lambda *_: None))


class Case(unittest.TestCase):
    expected_losses = 0

    def setUp(self):
        for name in "shop", "ledger":
            pagefold.connect(name).executescript(SCHEMA)
        self.calls = self.losses = 0

    def race(self, times=1):
        """The first calls let the rival try to halve the stock."""
        self.calls += 1
        self.losses += self.calls <= times and rival(wait_ms=PATIENT if self.calls <= self.expected_losses else HASTY)

    def sell(self, execute, times=1):
        [(n,)] = execute("SELECT n FROM stock").fetchall()
        self.race(times)
        execute(f"UPDATE stock SET n = {n - 1}")
        execute("INSERT INTO sales(buyer) VALUES ('me')")

    def assert_sold_once(self, calls, losses=0):
        """The rival has got in `losses` times, and then one sale of ours."""
        self.assertEqual((self.calls, self.losses), (calls, losses))
        self.assertEqual(column("SELECT n FROM stock"), [(100 >> losses) - 1])
        self.assertEqual(column("SELECT buyer FROM sales ORDER BY id"), ["rival"] * losses + ["me"])
