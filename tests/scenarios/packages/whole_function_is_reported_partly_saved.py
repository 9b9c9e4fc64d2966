#!/usr/bin/python3
"""A function that uses executescript saves all of its work, and is told that only a part is saved. So if its first `with db:`
changes nothing.

The control uses execute. A false error. 5645dc8 also saves and raises, in other words.
Cause (dbabba70): a commit with no changes does not clear unsaved_transaction.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
out = must(
    py("""
    import sqlite3
    db = pagefold.connect('shop')
    try: pagefold.transaction(db,
            lambda: (db.execute if CONTROL else db.executescript)('INSERT INTO log VALUES (1)')); print('returned')
    except sqlite3.Error as error: print(error)
""")
)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(out != "returned" and bool(rows), f"{out}; saved: {rows!r}")
