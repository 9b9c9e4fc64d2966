#!/usr/bin/python3
"""A limit: a function that is declared repeatable pops its input, so its repeat saves without it.

Nothing checks the declaration, and only the database is rolled back. A retry loop on a local file must save the very same.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import need, verdict

PROGRAM = """
    import sqlite3, tempfile
    def booking(db, other):
        calls, order = [], {'guest': 'ann'}
        def book():
            guest = order.pop('guest', '')
            [(n,)] = db.execute('SELECT n FROM stock')
            calls or other('UPDATE stock SET n = 50')
            calls.append(1)
            db.execute('UPDATE stock SET n = ?', [n - 1]); db.execute('INSERT INTO log VALUES (?)', [guest])
        return book, lambda: print(len(calls), db.execute('SELECT * FROM log, stock').fetchall())

    with tempfile.TemporaryDirectory() as folder:
        local, other = (sqlite3.connect(folder + '/shop', isolation_level=None) for _ in range(2))
        local.executescript('PRAGMA journal_mode = WAL; CREATE TABLE stock(id, n); CREATE TABLE log(line)')
        local.execute('INSERT INTO stock VALUES (1, 100)')
        book, report = booking(local, other.execute)
        while True:
            try:
                local.execute('BEGIN'), book(), local.execute('COMMIT')
                break
            except sqlite3.OperationalError:
                local.execute('ROLLBACK')
        report()

    db = pagefold.connect('shop')
    book, report = booking(db, rival)
    pagefold.transaction(db, book, repeatable=True)
    report()
"""

shop()
control, ours = must(py(PROGRAM)).splitlines()
need(control.startswith("2 "), "the local file had no repeat")
verdict(ours != control, f"Pagefold's calls and rows are {ours}, and a local file's {control}")
