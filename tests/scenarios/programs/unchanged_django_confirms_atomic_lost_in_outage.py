#!/usr/bin/python3
"""Unchanged Django's outermost `atomic` returns normally with nothing saved, if an outage has failed an inner one.

If the RELEASE that follows a late ROLLBACK TO fails, Django sets `needs_rollback`, so the outermost block rolls back and raises
nothing. In the control the inner block raises an error of its own.
"""

import json
import os
import textwrap

from rig.applications import MODE, serve, under_run
from rig.connections import connect
from rig.packages import PACKAGES, must
from rig.processes import call
from rig.script import TMP, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
PROGRAM = """
    import contextlib, django, json, os, signal, sys
    from django.conf import settings
    settings.configure(DATABASES={'default': {'ENGINE': 'django.db.backends.sqlite3', 'NAME': 'shop.db'}})
    django.setup()
    from django.db import DatabaseError, connection
    from django.db.transaction import atomic
    mode, server, told = sys.argv[1], int(sys.argv[2]), []
    with contextlib.suppress(DatabaseError):
        with atomic():
            connection.cursor().execute("INSERT INTO log VALUES ('order')")
            with contextlib.suppress(DatabaseError), atomic():
                if mode == 'control':
                    raise DatabaseError('sold out')
                os.kill(server, signal.SIGSTOP)
                try:
                    connection.cursor().execute('SELECT sum(length(v)) FROM cold')
                finally:
                    os.kill(server, signal.SIGCONT)
        told = ['order']
    print(json.dumps(told))
"""
command = [*under_run("shop.db=shop"), PACKAGES + "/python/bin/python", "-c", textwrap.dedent(PROGRAM), MODE, server.pid]
told = json.loads(must(call(command, cwd=TMP)))
rows = [line for (line,) in db.execute("SELECT line FROM log")]
verdict(told != rows, f"confirmed: {told}; saved: {rows}")
