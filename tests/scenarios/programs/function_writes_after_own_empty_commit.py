#!/usr/bin/python3
"""A function of `transaction(db, fn)` that reads, commits and then writes does not overwrite another's commit.

The control does not commit.
"""

from rig.applications import py, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop()
told = must(
    py("""
    import sqlite3, threading
    db = pagefold.connect('shop')
    delivery = threading.Thread(target=rival, args=['UPDATE stock SET n = n + 50'])
    def sell():
        [(n,)] = db.execute('SELECT n FROM stock').fetchall()
        if not CONTROL: db.commit()
        delivery.start(), delivery.join(None if not CONTROL else 0.5)
        db.execute('UPDATE stock SET n = ?', [n - 1])
        return 'sold'
    try: print(pagefold.transaction(db, sell))
    except sqlite3.Error as error: print(error)
    delivery.join()
""")
)
stock = one(db, "SELECT n FROM stock")
verdict(stock != (149 if told == "sold" else 150), f"it was told {told!r}; 100 and a delivery of 50 have left {stock}")
