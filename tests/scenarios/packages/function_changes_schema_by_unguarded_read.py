#!/usr/bin/python3
"""A function that had read on a second connection, and given its lock up, could still commit a change that touches no row.

Control: it changes a row too, which was refused all along.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
told = must(
    py("""
    import sqlite3
    db, second = pagefold.connect('shop'), pagefold.connect('shop', isolation_level=None)
    for sql in 'CREATE VIEW last AS SELECT %d', 'PRAGMA user_version = %d', 'PRAGMA application_id = %d', 'SELECT %d':
        def work():
            [(n,)] = second.execute('SELECT n FROM stock')
            second.execute('UPDATE stock SET n = n + 50')
            db.execute(sql % n).fetchall()
            if CONTROL and not sql.startswith('SELECT'): db.execute('INSERT INTO log VALUES (1)')
        try:
            pagefold.transaction(db, work), print('saved')
        except sqlite3.OperationalError:
            print('refused')
""")
).split()
verdict(told != ["refused", "refused", "refused", "saved"], f"three changes and a query were {told}")
