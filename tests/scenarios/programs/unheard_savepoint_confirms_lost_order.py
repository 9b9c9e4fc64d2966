#!/usr/bin/python3
"""In plain mode with a trace callback, `commit()` saves only the items after an outage, if a savepoint preceded all writes.

That SAVEPOINT goes unheard, so its RELEASE passes for the end of the transaction. The control sets no callback.
"""

import os
import signal
import time

from rig.applications import Shell, failed, serve
from rig.connections import connect
from rig.processes import freeze_group
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "off"
server = serve()
db = connect("shop")
db.execute("CREATE TABLE log(line)")
db.executescript("""CREATE TABLE cold(v);
    WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 3000) INSERT INTO cold SELECT randomblob(900) FROM c""")
app = Shell("file:shop?vfs=pagefold")
app.must("SELECT * FROM log")
if not CONTROL:
    app.do("db.set_trace_callback(len)")
# The transaction may be refused once. The callback is set again for the second attempt, which must go through.
app.must("BEGIN", "SAVEPOINT item")
if "SQLITE_BUSY" in app.sql("INSERT INTO log VALUES ('order')"):
    app.must("ROLLBACK"), app.do("db.set_trace_callback(len)")
    app.must("BEGIN", "SAVEPOINT item", "INSERT INTO log VALUES ('order')")
app.must("RELEASE item", "SAVEPOINT item")
freeze_group(server.pid)
time.sleep(0.5)
need(failed(app.sql("SELECT sum(length(v)) FROM cold")), "the read did not fail")
os.killpg(server.pid, signal.SIGCONT)
app.sql("ROLLBACK TO item"), app.sql("RELEASE item")
for item in range(3):
    if not failed(app.sql("SAVEPOINT item")):
        app.sql(f"INSERT INTO log VALUES ({item})"), app.sql("RELEASE item")
is_confirmed = not failed(app.do("db.commit()"))
rows = [line for (line,) in db.execute("SELECT * FROM log")]
verdict(is_confirmed and "order" not in rows, f"{is_confirmed=}; saved: {rows}")
