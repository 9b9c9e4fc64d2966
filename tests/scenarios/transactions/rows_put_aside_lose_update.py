"""A loop on `pagefold.connect` that computes each write from its query's row saves over another's commit, with no error.

Cause: clients/python/pagefold/_spooling.py puts the query's rows aside when a write is refused the lock, and sends that again.
The rows are then as old as those of `fetchall`. The control has a plain connection, where the loop is busy halfway.
"""

import sqlite3

from rig.connections import SERIES
from rig.lone import connect, elsewhere
from rig.packages import package
from rig.programs import serve
from rig.script import CONTROL, need, verdict

serve(), package()
db = connect("shop") if CONTROL else __import__("pagefold").connect("shop", isolation_level=None)
db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, n);" + SERIES % 20 + "INSERT INTO t SELECT i, 100 FROM q")
try:
    for number, n in db.execute("SELECT id, n FROM t"):
        if number == 3:
            need(elsewhere("shop", "UPDATE t SET n = n + 50 WHERE id = 9") == [], "the other could not commit")
        db.execute("UPDATE t SET n = ? WHERE id = ?", [n + 1, number])
except sqlite3.OperationalError:
    pass
[(n,)] = elsewhere("shop", "SELECT n FROM t WHERE id = 9")
verdict(n < 150, f"another added 50 to 100, and the row has {n}")
