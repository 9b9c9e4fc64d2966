#!/usr/bin/python3
"""After a `with db:`, a caught error rolls back the debit. `pagefold.transaction` commits the credit alone, and returns.

The control has no `with db:`. Breaks frameworks.md, "Its outcome", which promises an error if the function catches one that has
ended its transaction. 5645dc8 has it too. Cause: since dbabba70 only the first transaction is watched, and has_committed skips
the other check.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE tags(name UNIQUE ON CONFLICT ROLLBACK); INSERT INTO tags VALUES (1)")
out = must(
    py("""
    import contextlib, sqlite3
    db = pagefold.connect('shop')
    def work():
        if not CONTROL:
            with db: db.execute('UPDATE stock SET n = n - 1')
        db.execute("INSERT INTO log VALUES ('debit')")
        with contextlib.suppress(sqlite3.IntegrityError): db.execute('INSERT INTO tags VALUES (1)')
        db.execute("INSERT INTO log VALUES ('credit')")
    try: pagefold.transaction(db, work); print('returned')
    except sqlite3.Error as error: print(error)
""")
)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(out == "returned" and len(rows) != 2, f"{out}; saved: {rows!r}")
