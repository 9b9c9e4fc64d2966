#!/usr/bin/python3
"""While a Django site writes, a migration that changes no table, such as one of `help_text`, is busy at every attempt.

Cause: the schema editor (clients/python/pagefold/django/_schema.py) leaves out Django's check of all foreign keys only if the
migration has built an index. So this one changes no schema and keeps nobody out, reads every table that has a foreign key, and
loses at `COMMIT`. Each `migrate` is a new process, which has learnt nothing.

Control: Django's own backend on a local file, under the same load.
"""

import sqlite3
import subprocess

from rig.connections import connect
from rig.packages import must
from rig.processes import call, spawn
from rig.programs import serve
from rig.projects import django_site, program, said
from rig.script import CONTROL, TMP, need, verdict

serve()
manage = django_site(
    {"ENGINE": "django.db.backends.sqlite3", "NAME": TMP + "/shop.db"}
    if CONTROL
    else {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop", "OPTIONS": {"ids": "loose"}}
)
MODELS = """
    from django.db import models
    class Invoice(models.Model):
        total = models.IntegerField(default=0, help_text=%r)
    class Booking(models.Model):
        invoice = models.ForeignKey(Invoice, models.CASCADE)
"""
program("billing/models.py", MODELS % "")
must(call([*manage, "makemigrations"]))
must(call([*manage, "migrate"]))
db = sqlite3.connect(TMP + "/shop.db", isolation_level=None) if CONTROL else connect("shop")
db.executescript("""INSERT INTO billing_invoice VALUES (1, 0);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
    INSERT INTO billing_booking(invoice_id) SELECT 1 FROM n""")
program("billing/models.py", MODELS % "In cents.")
must(call([*manage, "makemigrations"]))

SITE = """
    import time, django
    django.setup()
    from contextlib import suppress
    from django.db import OperationalError, transaction
    from billing.models import Booking
    for n in range(5000):
        with suppress(OperationalError), transaction.atomic():
            Booking.objects.create(invoice_id=1)
        if n == 10:
            print('up', flush=True)
        time.sleep(.015)
"""
workers = [spawn([manage[0], program("worker.py", SITE)], stdout=subprocess.PIPE) for _ in range(2)]
need(all(it.stdout.readline() for it in workers), "the site did not start")
busy = 0
while busy < 8 and (done := call([*manage, "migrate"])).returncode:
    need("database is locked" in said(done), said(done)[-500:])
    busy += 1
need(all(it.poll() is None for it in workers), "the site has stopped")
verdict(
    busy >= 3,
    "a migration that changes only a help_text was busy at {} attempts in a row, and was {}".format(
        busy, "never applied" if busy == 8 else "then applied"
    ),
)
