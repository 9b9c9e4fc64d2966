#!/usr/bin/python3
"""A loop on `pagefold.connect` that writes as it reads a cursor may be busy once anyone else commits, as in WAL mode.

It must be told so, and just the writes that were confirmed must be saved. The control fetches its rows first, and finishes.
"""
from rig.applications import serve
from rig.packages import must, with_python_package
from rig.script import need, verdict

PROGRAM = """
    import sqlite3, sys, pagefold
    pagefold.lock_transactions()
    db, rival = (pagefold.connect(sys.argv[1], isolation_level=None) for _ in range(2))
    db.executescript('CREATE TABLE invoice(is_sent); INSERT INTO invoice VALUES (0), (0), (0), (0)')
    rows = db.execute('SELECT rowid FROM invoice')
    confirmed = 0
    try:
        for row in list(rows) if sys.argv[1] == 'control' else rows:
            confirmed += db.execute('UPDATE invoice SET is_sent = 1 WHERE rowid = ?', row).rowcount
            rival.execute('INSERT INTO invoice VALUES (0)')
    except sqlite3.OperationalError as error:
        told = 'busy' if pagefold.is_busy(error) else 'failed'
    else:
        told = 'finished'
    print(told, confirmed, *rival.execute('SELECT sum(is_sent) FROM invoice').fetchone())
"""
serve()
need(must(with_python_package(PROGRAM, "control")) == "finished 4 4", "the control failed")
told, confirmed, saved = must(with_python_package(PROGRAM, "shop")).split()
is_right = confirmed == saved and (told == "busy" or (told, saved) == ("finished", "4"))
verdict(not is_right, f"the loop {told}, with {confirmed} of 4 invoices confirmed and {saved} saved")
