#!/usr/bin/python3
"""With a token for `acme/*`, `manage.py test` died with "authorization denied", since it uses `test_acme/shop`.

The tests must run, alone and in parallel, on tenants that have the site's tables, and leave the real databases alone.

Control: a token for `*`.
"""

import os
from pathlib import Path

from rig.connections import connect, one
from rig.packages import with_python_package
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, succeeded, verdict

PROGRAM = """
import multiprocessing, sys
import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, connections
from django.test import SimpleTestCase, TestCase
from pagefold.django.base import DatabaseWrapper

settings.configure(INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"], SECRET_KEY="x",
    DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "acme/shop", "OPTIONS": {"ids": "loose"}}})
django.setup()
from django.contrib.auth.models import Group

def tenant(name):
    return DatabaseWrapper({**connection.settings_dict, "NAME": name}, alias="tenant")

def clear(name):
    tenant(name).cursor().execute("CREATE TABLE IF NOT EXISTS bookings(guest)").execute("DELETE FROM bookings")

class Groups(TestCase):
    def test_site(self):
        Group.objects.create(name="a")
        self.assertEqual(Group.objects.count(), 1)

class Tenants(TestCase):
    def test_each_has_the_tables_and_rows_of_its_own(self):
        clear("acme/ann"), clear("acme/shop")
        tenant("acme/ann").cursor().execute("INSERT INTO auth_group(name) VALUES ('b')")
        counts = [tenant(it).cursor().execute("SELECT count(*) FROM auth_group").fetchone() for it in ("acme/ann", "acme/bob")]
        self.assertEqual(counts, [(1,), (0,)])

class Simple(SimpleTestCase):
    def test_with_no_test_database(self):
        clear("acme/ann")

call_command("test", sys.argv[1], interactive=False, parallel=int(sys.argv[2]))
"""


def token(scope, access):
    return succeeded(pf("token", "--key", TMP + "/signing.key", "--database", scope, "--access", access)).strip()


Path(TMP, "trusted.keys").write_text(succeeded(pf("token", "keygen", TMP + "/signing.key")))
serve("--token-keys", TMP + "/trusted.keys")
os.environ["PAGEFOLD_TOKEN"] = token("*", "admin")
real = [connect(name) for name in ("acme/shop", "acme/ann")]
for db in real:
    db.executescript("CREATE TABLE bookings(guest); INSERT INTO bookings VALUES ('a')")
mine = token("*", "admin") if CONTROL else token("acme/*", "write")
for arguments in ("__main__", "1"), ("__main__", "2"), ("__main__.Simple", "1"):
    done = with_python_package(PROGRAM, *arguments, PAGEFOLD_TOKEN=mine)
    if done.returncode:
        verdict(True, f"the tests failed with {arguments}: {done.stderr[-1500:]}")
left = [one(db, "SELECT count(*) FROM bookings") for db in real]
verdict(left != [1, 1], f"the tests passed, and the real databases have {left} bookings")
