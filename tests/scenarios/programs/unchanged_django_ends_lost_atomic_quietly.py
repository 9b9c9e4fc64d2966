#!/usr/bin/python3
"""Unchanged Django's outermost `atomic` returns normally with nothing saved, if a freeze has failed a block two levels down.

If an inner block's ROLLBACK TO fails, or the RELEASE after that, Django sets `needs_rollback`. The outermost block then rolls
back and raises nothing. The control is the same on a local file.
"""

import json
import os
import signal
import sqlite3
import subprocess
import textwrap
import time

from rig.applications import local, serve, spawn, under_run
from rig.connections import connect
from rig.packages import PACKAGES
from rig.processes import freeze_group
from rig.script import CONTROL, TMP, need, verdict

serve()
db = local(TMP + "/shop.db") if CONTROL else connect("shop")
db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (100); CREATE TABLE log(line UNIQUE)")
PROGRAM = """
    import django, json
    from django.conf import settings
    settings.configure(DATABASES={'default': {'ENGINE': 'django.db.backends.sqlite3', 'NAME': 'shop.db'}})
    django.setup()
    from django.db import DatabaseError, connection
    from django.db.transaction import atomic
    def add(line):
        connection.cursor().execute('INSERT INTO log VALUES (%s)', [line])
        return [line]
    def attempt(work):
        try:
            with atomic():
                return work()
        except DatabaseError:
            return []
    def slow():
        print('thinking', flush=True), input()
        return add('slow')
    def extras():
        return attempt(slow) + attempt(lambda: add('gift'))
    print(json.dumps(attempt(lambda: add('order') + attempt(extras))))
"""
command = [*under_run(not CONTROL and "shop.db=shop"), PACKAGES + "/python/bin/python", "-c", textwrap.dedent(PROGRAM)]
app = spawn(command, cwd=TMP, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need(app.stdout.readline() == "thinking\n", "the program did not start")
freeze_group(app.pid)
time.sleep(4)
try:
    db.execute("UPDATE stock SET n = n + 50")
except sqlite3.OperationalError:
    need(CONTROL, "the lock did not lapse")
os.killpg(app.pid, signal.SIGCONT)
time.sleep(1)
told = json.loads(app.communicate("\n", timeout=60)[0])
rows = [line for (line,) in db.execute("SELECT line FROM log ORDER BY rowid")]
verdict(told and told != rows, f"confirmed: {told}; saved: {rows}")
