"""With Python's default `isolation_level`, a loop on `pagefold.connect` that saves each row of a query is left half done.

Another process has changed another column meanwhile. The same goes for `executemany` outside a transaction. The control has
`execute` outside a transaction. Cause: clients/python/pagefold/_spooling.py puts a query aside only if `execute` itself is
refused the lock.
"""

import sqlite3

from lib import CONTROL, SERIES, elsewhere, package, serve, verdict

serve(), package()
pagefold, failures = __import__("pagefold"), []
for name, level, is_many in [("control", None, False)] if CONTROL else [("default", "", False), ("many", None, True)]:
    db = pagefold.connect(name, isolation_level=level)
    db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, n, m);" + SERIES % 20 + "INSERT INTO t SELECT i, 0, 0 FROM q")
    try:
        for row in db.execute("SELECT id FROM t"):
            if row == (3,):
                elsewhere(name, "UPDATE t SET m = 1 WHERE id = 5")
            sql, step = "UPDATE t SET n = 1 WHERE id = ?", "write"
            db.executemany(sql, [row]) if is_many else db.execute(sql, row)
            step = "commit"
            db.commit()
    except sqlite3.OperationalError:
        failures.append(f"{name}: the {step} of row {row[0]}: {db.execute('PRAGMA pagefold_error').fetchone()[0][:70]}")
verdict(failures, str(failures))
