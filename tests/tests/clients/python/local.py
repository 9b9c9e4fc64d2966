"""The same code as on a cluster, on local files in the working directory."""

import sqlite3
from pathlib import Path

import django
import pagefold
from django.conf import settings
from django.core.management import call_command
from django.db import connection
from pagefold.django import transaction as in_django
from pagefold.sqlalchemy import transaction as in_sqlalchemy
from sqlalchemy import create_engine, text


def refusal(work):
    try:
        work()
    except (ValueError, sqlite3.Error) as error:
        return str(error)
    raise AssertionError("it was not refused")


pagefold.lock_transactions()
db = pagefold.connect("shop", writers="many")
db.execute("CREATE TABLE visits(client TEXT CHECK (client <> 'nobody'))")
pagefold.transaction(db, lambda: db.execute("INSERT INTO visits VALUES ('python')"), repeatable=True)
half = [["half"], ["nobody"]]
assert "CHECK" in refusal(lambda: pagefold.transaction(db, lambda: db.executemany("INSERT INTO visits VALUES (?)", half)))

engine = create_engine("sqlite+pagefold:///shop")
in_sqlalchemy(engine, lambda it: it.execute(text("INSERT INTO visits VALUES ('sqlalchemy')")))

options = {"ids": "loose", "exact_ids": ["auth.User"]}
settings.configure(
    DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop", "OPTIONS": options}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"],
)
django.setup()
call_command("migrate", verbosity=0)
in_django(lambda: connection.cursor().execute("INSERT INTO visits VALUES ('django')"))
call_command("dbshell", "--", "SELECT count(*) FROM auth_user")

for parameter in {"at": "-5m"}, {"version": 1}, {"url": "pagefold://127.0.0.1:1"}:
    assert "needs a cluster" in refusal(lambda parameter=parameter: pagefold.connect("shop", **parameter))
assert "readonly" in refusal(lambda: pagefold.connect("shop", mode="ro").execute("DELETE FROM visits"))

names = ["shop", "Shop", "tenants/ann", "../out", "a?b#c%41", "aA"]
for name in names[1:]:
    pagefold.connect(name).execute("CREATE TABLE visits(client)")
assert len({it.name.lower() for it in Path().glob("*.db")}) == len(names)
