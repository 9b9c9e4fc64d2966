#!/usr/bin/python3
"""The outermost RELEASE succeeds with nothing saved, and the connection is stuck, if a SAVEPOINT of its name failed in an outage.

A full-text table writes its index at each SAVEPOINT, which then fails midway. If that is counted as made,
the outermost RELEASE is taken for an inner one. The control gives the inner savepoints another name.
"""

import os
import signal
import time

from rig.applications import Shell, failed, serve
from rig.connections import connect
from rig.processes import freeze_group
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server = serve()
db = connect("shop")
db.executescript("CREATE TABLE log(line); CREATE VIRTUAL TABLE notes USING fts5(text)")
ADD = "INSERT INTO notes SELECT hex(randomblob(20)) FROM c"
for _ in range(15):
    db.execute("WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 2000) " + ADD)
app, inner = Shell("file:shop?vfs=pagefold"), "item" if CONTROL else "work"
app.must("SAVEPOINT work", "INSERT INTO log VALUES ('order')", "INSERT INTO notes VALUES ('a note')")
freeze_group(server.pid)
time.sleep(0.5)
need(failed(app.sql(f"SAVEPOINT {inner}")), "the first item's savepoint did not fail")
os.killpg(server.pid, signal.SIGCONT)
if not failed(app.sql(f"SAVEPOINT {inner}")):
    app.sql("INSERT INTO log VALUES ('second item')"), app.sql(f"RELEASE {inner}")
is_confirmed = not failed(app.sql("RELEASE work"))
is_saved = bool(db.execute("SELECT * FROM log WHERE line = 'order'").fetchall())
worked = sum(not failed(app.sql("INSERT INTO log VALUES ('later')")) for _ in range(10))
verdict(is_confirmed and not is_saved or not worked, f"{is_confirmed=}, {is_saved=}; {worked} of 10 later writes worked")
