#!/usr/bin/python3
"""After Django's `set_autocommit(False)`, a transaction saves over another's commit, even under `lock_transactions()`.

Python sends BEGIN only before the first write, so the reads take no lock and are never validated. Our SQLAlchemy dialect begins
sooner, but `Cursor._prepare` (clients/python/pagefold/django/base.py) does not. For the same reason `transaction(fn)` commits
there by its RELEASE. A local file does the same, but the manual says that every transaction locks before its first read.
The control uses `atomic`.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
PROGRAM = """
    from contextlib import nullcontext
    from django.conf import settings
    from django.db import OperationalError, connection, transaction
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}})
    pagefold.lock_transactions()
    transaction.set_autocommit(CONTROL)
    expected = 100
    try:
        with transaction.atomic() if CONTROL else nullcontext():
            [(n,)] = connection.cursor().execute('SELECT n FROM stock').fetchall()
            try:
                rival('UPDATE stock SET n = n + 50')
                expected += 50
            except subprocess.CalledProcessError:
                pass
            connection.cursor().execute('UPDATE stock SET n = %s', [n - 1])
        transaction.commit()
        expected -= 1
    except OperationalError:
        pass
    print(expected)
"""
expected = int(must(py(PROGRAM)))
[(n,)] = db.execute("SELECT n FROM stock")
verdict(n != expected, f"the confirmed commits give a stock of {expected}, and it is {n}")
