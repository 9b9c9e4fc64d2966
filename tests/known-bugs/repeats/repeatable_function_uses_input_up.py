#!/usr/bin/python3
"""A function that is declared repeatable pops its input. Its repeat saves without it, and succeeds. The control has no conflict.

Cause: nothing checks the declaration, and only the database is rolled back.
"""

from lib import CONTROL, must, need, py, shop, verdict

PROGRAM = """
    db, calls, order = pagefold.connect('shop'), [], {'guest': 'ann'}
    def book():
        db.execute('INSERT INTO log VALUES (?)', [order.pop('guest', '')])
        [(n,)] = db.execute('SELECT n FROM stock'); db.execute('UPDATE stock SET n = ?', [n - 1])
        calls or CONTROL or rival('UPDATE stock SET n = 50')
        calls.append(1)
    pagefold.transaction(db, book, repeatable=True)
    print(len(calls))
"""

db = shop()
calls = must(py(PROGRAM))
need(CONTROL or calls != "1", "there was no repeat")
rows = db.execute("SELECT * FROM log").fetchall()
verdict(rows != [("ann",)], f"saved: {rows}")
