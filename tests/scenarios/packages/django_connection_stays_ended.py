#!/usr/bin/python3
"""After one lost transaction under `set_autocommit(False)`, a Django connection refuses every statement for good.

The job has `try: ...; commit()` and `finally: set_autocommit(True)`, which ends a transaction on SQLite. `ended_by`
(clients/python/pagefold/django/base.py) is cleared only by `rollback` and `close`. So each later statement fails, in autocommit
too, and `is_usable` keeps the connection. The control has no other writer.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import CONTROL, need, verdict

shop()
PROGRAM = """
    import os, django
    from django.conf import settings
    os.environ['PAGEFOLD_WRITERS'] = 'many'
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop', 'CONN_MAX_AGE': None}}); django.setup()
    from django.db import DatabaseError, close_old_connections, connection, transaction
    def run(sql):
        with connection.cursor() as cursor:
            return cursor.execute(sql).fetchall()
    def job():
        transaction.set_autocommit(False)
        try:
            run('UPDATE stock SET n = n - 1')
            run('INSERT OR ROLLBACK INTO stock VALUES (%d, 0)' % (2 if CONTROL else 1))
            transaction.commit()
        finally:
            transaction.set_autocommit(True)
    def outcome(work):
        try:
            work()
        except DatabaseError as error:
            return str(error)
        finally:
            close_old_connections()
    def read():
        run('SELECT n FROM stock')
    print([outcome(it) for it in (job, read, transaction.atomic(read), read)])
"""
first, *later = eval(must(py(PROGRAM)))
need(first or CONTROL, "the job did not fail")
verdict(any(later), f"the job got {first!r}, and three later reads got {later}")
