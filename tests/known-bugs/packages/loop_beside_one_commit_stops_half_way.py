#!/usr/bin/python3
"""A loop on `pagefold.connect` that writes as it reads a cursor is busy half way, once another writer has changed its table.

On a local file in DELETE mode, which Pagefold reports, the open query keeps that writer out and the loop finishes.
Cause: the query holds no lock, and keeps the connection on its snapshot. See journal/bugs/save-inside-iterator.md.

Control: the same loop on a local file.
"""

from rig.applications import py, serve
from rig.packages import must
from rig.script import verdict

serve()
told = must(
    py("""
    import contextlib, sqlite3
    pagefold.lock_transactions()
    db, other = ((sqlite3 if CONTROL else pagefold).connect('shop', isolation_level=None, timeout=it) for it in (30, 0.3))
    db.executescript('CREATE TABLE invoice(is_sent); INSERT INTO invoice VALUES (0), (0), (0), (0)')
    try:
        for row in db.execute('SELECT rowid FROM invoice'):
            db.execute('UPDATE invoice SET is_sent = 1 WHERE rowid = ?', row)
            with contextlib.suppress(sqlite3.OperationalError):
                if row == (1,): other.execute('INSERT INTO invoice VALUES (0)')
    except sqlite3.OperationalError as error:
        assert pagefold.is_busy(error), error
    print(*other.execute('SELECT sum(is_sent) FROM invoice WHERE rowid <= 4').fetchone())
""")
)
verdict(told != "4", f"the loop has sent {told} of 4 invoices")
