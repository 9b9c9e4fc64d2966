#!/usr/bin/python3
"""On a bare connection, a loop that writes outside a transaction as it reads a cursor is left half done once anyone else commits.

That takes a change to a page that the cursor has read. The control fetches
its rows first, as our Django backend does by itself.
Cause: the cursor keeps the connection on its snapshot, which can't then move to the lock.
"""
from lib import must, need, serve, verdict, with_python_package

PROGRAM = """
    import contextlib, sqlite3, sys, pagefold
    pagefold.lock_transactions()
    db, rival = (pagefold.connect(sys.argv[1], isolation_level=None) for _ in range(2))
    db.executescript('CREATE TABLE invoice(is_sent); INSERT INTO invoice VALUES (0), (0), (0), (0)')
    rows = db.execute('SELECT rowid FROM invoice')
    with contextlib.suppress(sqlite3.OperationalError):
        for row in list(rows) if sys.argv[1] == 'control' else rows:
            db.execute('UPDATE invoice SET is_sent = 1 WHERE rowid = ?', row)
            rival.execute('INSERT INTO invoice VALUES (0)')
    print(*rival.execute('SELECT sum(is_sent) FROM invoice').fetchone())
"""
serve()
need(must(with_python_package(PROGRAM, "control")) == "4", "the control failed")
saved = must(with_python_package(PROGRAM, "shop"))
verdict(saved != "4", f"{saved} of 4 invoices were saved")
