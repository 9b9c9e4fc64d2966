#!/usr/bin/python3
"""Without our Python package, a loop that writes outside a transaction as it reads a cursor is left half done once another
changes a page that it has used.

Cause: the cursor keeps the connection on its snapshot. See journal/bugs/save-inside-iterator.md.
The control fetches its rows first.
"""

from lib import CONTROL, attempt, connect, failed, serve, verdict

serve()
db, rival = connect("shop"), connect("shop")
db.executescript("CREATE TABLE invoice(is_sent); INSERT INTO invoice VALUES (0), (0), (0), (0)")
rows, got = db.execute("SELECT rowid FROM invoice"), []
for row in list(rows) if CONTROL else rows:
    got.append(attempt(db, "UPDATE invoice SET is_sent = 1 WHERE rowid = ?", row))
    rival.execute("INSERT INTO invoice VALUES (0)")
verdict(any(map(failed, got)), f"the writes gave {got}")
