#!/usr/bin/python3
"""After one conflict, every `executescript` on a Python connection is busy until the program rolls back.

Cause: it first sends COMMIT if a transaction is open, and that stays busy. If a second COMMIT ended the transaction, a loop that
repeats `commit()` would succeed at its third try, with nothing saved. The control is a local file.
"""

import sqlite3

from rig.connections import attempt
from rig.packages import package
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

serve()
package()
import pagefold


def connect(**options) -> sqlite3.Connection:
    return sqlite3.connect(TMP + "/shop.db", **options) if CONTROL else pagefold.connect("shop", **options)


db, rival = connect(), connect(isolation_level=None, timeout=0.3)
db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (9); CREATE TABLE log(n)")
db.create_function("meet_rival", 0, lambda: str(attempt(rival, "UPDATE stock SET n = 8")))
errors = []
for pause in ["SELECT meet_rival();"] + [""] * 10:
    try:
        db.executescript(f"BEGIN; SELECT n FROM stock; INSERT INTO log VALUES (1); {pause} COMMIT;")
    except sqlite3.Error as error:
        errors.append(str(error))
verdict(len(errors) > 3, f"{len(errors)} of 11 scripts failed, of which only the first met another writer: {set(errors)}")
