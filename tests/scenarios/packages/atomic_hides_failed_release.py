#!/usr/bin/python3
"""After an outage, Django's `atomic()` succeeds with nothing saved, if an optional step in an inner block has caught its error.

The inner block's read fails, and SQLite rolls the whole transaction back. The late `ROLLBACK TO` succeeds, but the `RELEASE` that
Django sends next fails. Django swallows that error, and rolls the outer block back in silence. The backend keeps only the error
of `_savepoint_rollback` (clients/python/pagefold/django/base.py), and not that of `_savepoint_commit`.
The control has no outage.
"""

import os
import threading

from rig.applications import py, serve
from rig.connections import connect
from rig.packages import must
from rig.script import CONTROL, TMP, verdict

server = serve()
db = connect("shop")
db.executescript("""CREATE TABLE bookings(guest); CREATE TABLE points(guest INTEGER PRIMARY KEY, n, notes);
    WITH c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 3000)
    INSERT INTO points SELECT i, 0, zeroblob(3000) FROM c""")
os.environ["PAGEFOLD_TIMEOUT"] = "2s"
os.mkfifo(TMP + "/down"), os.mkfifo(TMP + "/up"), os.mkfifo(TMP + "/done")


def outage():
    open(TMP + "/down").read(), server.kill(), server.wait(), open(TMP + "/done", "w").close()
    open(TMP + "/up").read(), serve(server.port), open(TMP + "/done", "w").close()


if not CONTROL:
    threading.Thread(target=outage, daemon=True).start()
PROGRAM = """
    import django
    from django.conf import settings
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}}); django.setup()
    from django.db import DatabaseError, connection
    from django.db.transaction import atomic
    def server_goes(where):
        if not CONTROL:
            open(where, 'w').close(), open('done').read()
    try:
        with atomic():
            connection.cursor().execute('INSERT INTO bookings VALUES (1500)')
            server_goes('down')
            try:
                with atomic():
                    connection.cursor().execute('UPDATE points SET n = n + 1 WHERE guest = 1500')
            except DatabaseError as error:
                print('no points:', error, end='; ')
            server_goes('up')
        print('confirmed')
    except Exception as error:
        print(repr(error))
"""
told = must(py(PROGRAM))
saved = db.execute("SELECT guest FROM bookings").fetchall()
verdict(told.endswith("confirmed") and not saved, f"{told}; saved bookings: {saved}")
