#!/usr/bin/python3
"""A function of `pagefold.transaction` reads, catches a rollback, and writes. It must not save over a rival."""

from rig.applications import py, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE guests(name UNIQUE); INSERT INTO guests VALUES ('ann');")
told = must(
    py("""
    import contextlib, sqlite3, threading
    db = pagefold.connect('shop')
    delivery = threading.Thread(target=rival, args=['UPDATE stock SET n = n + 50'])
    def sell():
        [(n,)] = db.execute('SELECT n FROM stock').fetchall()
        with contextlib.suppress(sqlite3.IntegrityError), contextlib.nullcontext() if CONTROL else db:
            db.execute("INSERT INTO guests VALUES ('ann')")
        delivery.start(), delivery.join(1.5)
        db.execute('UPDATE stock SET n = ?', [n - 1])
        return 'sold'
    try: print(pagefold.transaction(db, sell))
    except sqlite3.Error as error: print(error)
    delivery.join()
""")
)
stock = one(db, "SELECT n FROM stock")
verdict(stock != (149 if told == "sold" else 150), f"it was told {told!r}; 100 and a delivery of 50 have left {stock}")
