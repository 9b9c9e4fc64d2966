#!/usr/bin/python3
"""With Django's autocommit off, a write after a `pagefold.reading()` block has ended fails, as does `transaction(fn)` inside one.

`Cursor._prepare` (clients/python/pagefold/django/base.py) begins a transaction at the first query, which is `readonly` in that
block, and stays open after it, though the program has begun none. The control has no such block.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    import contextlib
    pagefold.lock_transactions(), connection.set_autocommit(False)
    with contextlib.nullcontext() if CONTROL else pagefold.reading():
        Group.objects.count()
    try: Group.objects.create(name="a"), connection.commit(), print("ok")
    except Exception as error: print(repr(error))
"""
told = must(dj(PROGRAM))
verdict(told != "ok", told)
