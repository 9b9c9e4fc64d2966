#!/usr/bin/python3
"""After PRAGMA integrity_check or quick_check, all of a connection's BEGIN IMMEDIATE transactions are validated by pages.

Cause: the pragma opens the temporary database, and BEGIN IMMEDIATE then begins a transaction there too. SQLite's cache is not
emptied while another of the connection's files has one.
"""

import rig.c_interface  # noqa: F401
from rig.connections import connect, stats
from rig.programs import serve
from rig.script import need, verdict

serve("--force-rows")
db = connect("shop")
db.execute("CREATE TABLE t(k INTEGER PRIMARY KEY)")
by_rows = []
for check in "PRAGMA main.integrity_check", "PRAGMA integrity_check":
    db.execute(check).fetchall()
    before = stats(db)["row_statements"]
    for _ in range(20):
        for sql in "BEGIN IMMEDIATE", "INSERT INTO t VALUES (NULL)", "COMMIT":
            db.execute(sql)
    by_rows.append(stats(db)["row_statements"] - before)
need(by_rows[0] > 10, "the control went by pages")
verdict(by_rows[1] < 10, f"{by_rows[0]} statements went by rows before it, and {by_rows[1]} after it")
