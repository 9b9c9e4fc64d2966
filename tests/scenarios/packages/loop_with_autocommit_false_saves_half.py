#!/usr/bin/python3
"""On `pagefold.connect(autocommit=False)`, of Python 3.12, a loop that catches errors saves the later half of a lost transaction.

`before_commit` (clients/python/pagefold/_ended.py) sets `_is_exempt`, and `admit` clears it only outside a transaction. In this
mode the driver begins the next one at once, so after the first `commit()` nothing is noticed, and each later write is saved
alone. The control leaves that first commit out.
"""

import json

from rig.applications import py, shop
from rig.packages import must
from rig.script import need, verdict

db = shop()
PROGRAM = """
    import json, sqlite3
    if sys.version_info < (3, 12): print("null"), sys.exit()
    db = pagefold.connect("shop", autocommit=False, writers="many")
    if not CONTROL: db.commit()
    told = []
    for item in range(4):
        try:
            if item == 1:
                db.execute("UPDATE stock SET n = n - 1")
                db.create_function("stop", 0, db.interrupt)
                db.execute("INSERT INTO log SELECT stop() FROM stock, sqlite_schema")
            db.execute("INSERT INTO log VALUES (?)", [item])
        except sqlite3.Error as error: told.append(str(error))
    try: db.commit()
    except sqlite3.Error as error: told.append(str(error))
    print(json.dumps(told))
"""
told = json.loads(must(py(PROGRAM)))
if told is None:
    verdict(False, "this Python has no such mode; give CLIENT_PACKAGES one from 3.12 on")
need("interrupted" in told, told)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(bool(rows), f"saved {rows}; errors: {told}")
