#!/usr/bin/python3
"""With Django's autocommit off, a read on a second alias waits for the code's own lock and fails, after a first write.

`Cursor._prepare` (clients/python/pagefold/django/base.py) begins early only for a query. A write's transaction is begun by the
driver, so `_locking` has no holder for it, and the second alias begins `yielding` and asks for that lock.
The control reads first.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    import django
    from django.conf import settings
    one = {"ENGINE": "pagefold.django", "NAME": "shop", "AUTOCOMMIT": False, "OPTIONS": {"timeout": 3}}
    settings.configure(DATABASES={"default": dict(one), "replica": dict(one)}), django.setup()
    from django.db import connections
    pagefold.lock_transactions()
    try:
        if CONTROL: connections["default"].cursor().execute("SELECT n FROM stock").fetchall()
        connections["default"].cursor().execute("INSERT INTO log VALUES (1)")
        connections["replica"].cursor().execute("SELECT n FROM stock").fetchall()
        connections["default"].commit(), print("ok")
    except Exception as error: print(repr(error))
"""
told = must(py(PROGRAM))
verdict(told != "ok", told)
