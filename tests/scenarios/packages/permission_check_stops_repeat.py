#!/usr/bin/python3
"""A function that only reads an older user, by has_perm, is not repeated: a conflict is a busy error. So with
prefetch_related_objects.

The control reads a field. Breaks frameworks.md: older objects may be read, and what a lost call loaded is forgotten. 5645dc8
repeats it. Cause (97c38c01): expect_unchanged takes Django's _perm_cache and _prefetched_objects_cache for changes.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    dj("""
    user = User.objects.create(username='ann')
    try: transaction(lambda: sell(user.username if CONTROL else user.has_perm('shop.sell'))); print('saved', len(calls))
    except django.db.OperationalError as error: print(error, getattr(error, '__notes__', ''))
""")
)
verdict(not out.startswith("saved"), out)
