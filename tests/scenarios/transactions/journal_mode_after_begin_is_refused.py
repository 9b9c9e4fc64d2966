#!/usr/bin/python3
"""A transaction that starts with `PRAGMA main.journal_mode=MEMORY` beside a local file is refused each time that it is run.

The file was attached before it began, which is what the message advises. Cause: `ask_for_super_journal`
(crates/sqlite/src/file.rs) does not try to set the mode back in a transaction, though SQLite allows that until the first write.
The control runs the pragma before `BEGIN`.
"""

import os
import sqlite3

from rig.connections import attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

serve(), os.chdir(TMP)
db, start, outcomes = connect("db"), ["BEGIN", "PRAGMA main.journal_mode = MEMORY"], []
db.execute("CREATE TABLE orders(n)"), sqlite3.connect("own.db").execute("CREATE TABLE outbox(n)")
db.execute("ATTACH './own.db' AS own")
for _ in range(3):
    for sql in *(reversed(start) if CONTROL else start), "INSERT INTO orders VALUES (1)", "INSERT INTO outbox VALUES (1)":
        db.execute(sql).fetchall()
    outcomes.append(attempt(db, "COMMIT")), db.rollback()
verdict(any(map(failed, outcomes)), f"the commits gave {outcomes}")
