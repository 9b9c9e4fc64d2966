#!/usr/bin/python3
"""A Django migration that adds a nullable, indexed field stops the table's writers if the field's name has "check" or
"default".

Cause: `_ADDITION` (clients/python/pagefold/django/_schema.py) looks for DEFAULT and CHECK anywhere in the statement, in any
case and also inside quoted names.

Control: the field is called `arrival`, and not `check_in`.
"""

import subprocess
import time

from rig.connections import attempt, connect
from rig.packages import must
from rig.processes import call, spawn
from rig.programs import serve
from rig.projects import django_site
from rig.script import CONTROL, TMP, need, verdict

serve()
manage = django_site({"ENGINE": "pagefold.django.sqlite3", "NAME": "shop", "OPTIONS": {"ids": "loose"}})
db = connect("shop", timeout=60)
db.execute("""WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 8000000)
                        INSERT INTO billing_invoice(total) SELECT i FROM n""")
with open(TMP + "/billing/models.py", "a") as file:
    file.write("    %s = models.DateField(null=True, db_index=True)\n" % ("arrival" if CONTROL else "check_in"))
must(call([*manage, "makemigrations"]))

db.execute("PRAGMA busy_timeout = 1000")
began, migration = time.time(), spawn([*manage, "migrate"], stdout=subprocess.DEVNULL)
last, longest, busy = time.time(), 0, 0
while migration.poll() is None and time.time() < began + 100:
    if attempt(db, "INSERT INTO billing_invoice(total) VALUES (1)") == []:
        last, longest = time.time(), max(longest, time.time() - last)
    else:
        busy += 1
    time.sleep(0.02)
longest, took = max(longest, time.time() - last), time.time() - began
need(migration.poll() == 0, "the migration failed")
verdict(
    longest > max(1, took / 2), f"of a migration of {took:.1f} s, no insert was saved for {longest:.1f} s, and {busy} were busy"
)
