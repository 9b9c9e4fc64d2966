"""Pools replace a connection whose token has expired. The argument is the `pagefold` command."""

import os
import subprocess
import sys
import time
from contextlib import suppress

import django
import sqlalchemy
from django.conf import settings
from django.db import DatabaseError, close_old_connections, connection


def issue(life):
    command = [sys.argv[1], "token", "--key=signing.key", "--database=shop", "--access=write", "--expires", life]
    os.environ["PAGEFOLD_TOKEN"] = subprocess.check_output(command, text=True)


def through_sqlalchemy():
    with engine.connect() as db:
        db.exec_driver_sql("SELECT * FROM sqlite_schema").all()


def through_django():
    close_old_connections()
    connection.cursor().execute("SELECT * FROM sqlite_schema").fetchall()


settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "shop", "CONN_MAX_AGE": None}})
django.setup()
engine = sqlalchemy.create_engine("sqlite+pagefold:///shop")
issue("6s")
through_sqlalchemy(), through_django()
time.sleep(6)
issue("1h")
for request in (through_sqlalchemy, through_django):
    with suppress(DatabaseError, sqlalchemy.exc.DatabaseError):
        request()
        raise AssertionError("the token has not expired")
    request()
