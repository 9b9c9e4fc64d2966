#!/usr/bin/python3
"""A repeatable function that reads on a plain connection and commits by `with db:` must begin again under the lock.

Control: the function leaves its commit to `transaction`.
"""

from rig.applications import py, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop()
must(
    py("""
    import contextlib, sqlite3
    db, plain, calls = pagefold.connect('shop'), sqlite3.connect(pagefold.uri('shop'), uri=True), []
    def sell():
        [(n,)] = plain.execute('SELECT n FROM stock').fetchall()
        if not calls:
            calls.append(1)
            rival('UPDATE stock SET n = 0 WHERE NOT EXISTS (SELECT 1 FROM log)')
        with contextlib.nullcontext() if CONTROL else db:
            if n: db.execute("INSERT INTO log VALUES ('sold')")
    pagefold.transaction(db, sell, repeatable=True)
""")
)
stock, sales = one(db, "SELECT n FROM stock"), one(db, "SELECT count(*) FROM log")
verdict(not stock and sales > 0, f"the stock was to be cleared only if nothing had been sold; it is {stock}, with {sales} sales")
