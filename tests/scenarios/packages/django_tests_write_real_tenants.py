#!/usr/bin/python3
"""With the recipe for tenants of 0.2.0's manual, `manage.py test` ran each test's requests on the real tenant.

The recipe makes a `DatabaseWrapper` whose NAME is `tenants/NAME`, whatever the test runner has made of the default one's.

The control does not post.
"""

from rig.connections import connect
from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import CONTROL, verdict

PROGRAM = f"""
from contextlib import contextmanager
import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, connections
from django.http import HttpResponse
from django.test import TestCase
from django.urls import path
from pagefold.django.base import DatabaseWrapper

settings.configure(DATABASES={{"default": {{"ENGINE": "pagefold.django.sqlite3", "NAME": "shop"}}}},
    MIDDLEWARE=["__main__.choose_tenant"], ALLOWED_HOSTS=["ann.example.com"], ROOT_URLCONF="__main__", SECRET_KEY="x")
django.setup()

@contextmanager
def tenant(name):
    usual = connections["default"]
    connections["default"] = DatabaseWrapper({{**usual.settings_dict, "NAME": f"tenants/{{name}}"}})
    try:
        yield
    finally:
        connections["default"].close()
        connections["default"] = usual

def choose_tenant(get_response):
    def middleware(request):
        with tenant(request.get_host().partition(".")[0]):
            return get_response(request)
    return middleware

def clear(request):
    connection.cursor().execute("CREATE TABLE IF NOT EXISTS bookings(guest)").execute("DELETE FROM bookings")
    return HttpResponse()

urlpatterns = [path("clear", clear)]

class Clearing(TestCase):
    def test_clears(self):
        if not {CONTROL}:
            self.assertEqual(self.client.post("/clear", headers={{"host": "ann.example.com"}}).status_code, 200)

call_command("test", "__main__", interactive=False)
"""

serve()
db = connect("tenants/ann")
db.executescript("CREATE TABLE bookings(guest); INSERT INTO bookings VALUES ('a'), ('b'), ('c')")
must(with_python_package(PROGRAM))
[(left,)] = db.execute("SELECT count(*) FROM bookings")
verdict(left != 3, f"the tests passed, and the real tenant has {left} of its 3 bookings")
