#!/usr/bin/python3
"""After a freeze, a transaction of savepoints of one name never ends if it has written to an FTS5 table.

The table's flush at an inner SAVEPOINT fails as read-only, with no call to the file. If that savepoint is counted as made, the
outermost RELEASE is taken for an inner one. The control gives the inner savepoints another name.
"""

import os
import signal
import time

from rig.applications import Shell, failed, shop
from rig.processes import freeze_group
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_WRITERS"] = "one"
db, inner = shop(), "item" if CONTROL else "work"
db.execute("CREATE VIRTUAL TABLE notes USING fts5(text)")
app = Shell("file:shop?vfs=pagefold")
app.must("SAVEPOINT work", "INSERT INTO log VALUES ('order')", "INSERT INTO notes VALUES ('a note')")
freeze_group(app.process.pid)
time.sleep(4)
db.execute("UPDATE stock SET n = n + 50")
os.killpg(app.process.pid, signal.SIGCONT)
time.sleep(1)
need(all(failed(app.sql(f"SAVEPOINT {inner}")) for _ in range(3)), "an item's savepoint did not fail")
is_confirmed = not failed(app.sql("RELEASE work"))
worked = sum(not failed(app.sql("INSERT INTO log VALUES ('later')")) for _ in range(10))
verdict(is_confirmed or not worked, f"{is_confirmed=}; {worked} of 10 later writes worked")
