#!/usr/bin/python3
"""A repeatable function committed by what it had read on a plain `sqlite3` connection, though another had changed that.

A local file keeps that other writer out.

Control: the function reads on its own connection.
"""

from rig.applications import py, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop()
must(
    py("""
    import sqlite3
    db = pagefold.connect('shop')
    read = lambda db: db.execute('SELECT n FROM stock').fetchall()[0][0]
    calls = []
    def sell():
        n = read(db) if CONTROL else read(sqlite3.connect(pagefold.uri('shop'), uri=True))
        if not calls:
            calls.append(1)
            rival('UPDATE stock SET n = 0 WHERE NOT EXISTS (SELECT 1 FROM log)')
        if n: db.execute("INSERT INTO log VALUES ('sold')")
    pagefold.transaction(db, sell, repeatable=True)
""")
)
stock, sales = one(db, "SELECT n FROM stock"), one(db, "SELECT count(*) FROM log")
verdict(not stock and sales > 0, f"the stock was to be cleared only if nothing had been sold; it is {stock}, with {sales} sales")
