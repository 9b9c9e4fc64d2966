#!/usr/bin/python3
"""A function pops one key of its dictionary argument and sets another. The repeat saves without the popped value, and reports
success.

The control sets no key. Breaks frameworks.md on a repeat's inputs. 5645dc8 has it too (and fails the control).
Cause: 97c38c01 no longer refills such a dictionary, and _check_length compares only its length.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

db = shop()
out = must(
    dj("""
    @concurrent
    def create(data):
        tags = data.pop('tags', [])
        if not CONTROL: data['owner'] = 1
        sell(tags)
    try: create({'tags': ['gift']}); print('returned')
    except django.db.OperationalError as error: print(error)
""")
)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(rows == [("[]",)], f"{out}; saved: {rows!r}")
