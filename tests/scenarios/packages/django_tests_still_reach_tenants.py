#!/usr/bin/python3
"""`manage.py test` must not reach a real tenant through an alias that the program adds to the settings, or a connection that was
made on import.

Control: each test makes a `DatabaseWrapper` of its own.
"""

from rig.connections import connect, one
from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import CONTROL, verdict

PROGRAM = """
import unittest, django, django.test
from django.conf import settings
from django.core.management import call_command
from django.db import connection, connections
from pagefold.django.base import DatabaseWrapper
settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop"}}, SECRET_KEY="x")
django.setup()
def its_settings(): return {**connection.settings_dict, "NAME": "tenants/ann"}
def own(): return DatabaseWrapper(its_settings())
def alias(): connections.settings["ann"] = its_settings(); return connections["ann"]
def early(): return kept
kept = own(); kept.cursor()
class Clearing(%s.TestCase):
    def test(self): %s().cursor().execute("CREATE TABLE IF NOT EXISTS bookings(guest)").execute("DELETE FROM bookings")
call_command("test", "__main__", interactive=False)
"""

serve()
db, wrong = connect("tenants/ann"), []
db.execute("CREATE TABLE bookings(guest)")
for base, way in ("unittest", "alias"), ("django.test", "early"):
    db.execute("INSERT INTO bookings VALUES ('a')")
    must(with_python_package(PROGRAM % (base, "own" if CONTROL else way)))
    wrong += [] if one(db, "SELECT count(*) FROM bookings") else [way]
verdict(bool(wrong), f"the tests passed, and these ways emptied the real tenant: {wrong}")
