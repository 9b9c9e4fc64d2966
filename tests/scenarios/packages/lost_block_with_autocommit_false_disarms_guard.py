#!/usr/bin/python3
"""On `pagefold.connect(autocommit=False)`, once a `with db:` has lost its commit, a loop can save half of a lost transaction.

`__exit__` (clients/python/pagefold/_ended.py) clears `_is_exempt` only if the driver's returns. When the commit fails, the driver
rolls back and begins the next transaction by itself, and raises. So the retry is not watched. The control has no rival.
"""

import json

from rig.applications import py, shop
from rig.packages import must
from rig.script import need, verdict

db = shop()
PROGRAM = """
    import json, sqlite3
    if sys.version_info < (3, 12): print("null"), sys.exit()
    db, told = pagefold.connect("shop", autocommit=False, writers="many"), []
    try:
        with db:
            [(n,)] = db.execute("SELECT n FROM stock")
            db.execute("UPDATE stock SET n = ?", [n - 1])
            if not CONTROL: rival("UPDATE stock SET n = n + 50")
    except sqlite3.Error as error: told.append("first: " + str(error))
    try:
        with db:
            for item in range(4):
                try:
                    if item == 1:
                        db.create_function("stop", 0, db.interrupt)
                        db.execute("INSERT INTO log SELECT stop() FROM stock, sqlite_schema")
                    db.execute("INSERT INTO log VALUES (?)", [item])
                except sqlite3.Error as error: told.append(str(error))
        told.append("confirmed")
    except sqlite3.Error as error: told.append(str(error))
    print(json.dumps(told))
"""
told = json.loads(must(py(PROGRAM)))
if told is None:
    verdict(False, "this Python has no such mode; give CLIENT_PACKAGES one from 3.12 on")
need("interrupted" in told, told)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(bool(rows), f"saved {rows}; told: {told}")
