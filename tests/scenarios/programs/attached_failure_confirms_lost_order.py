#!/usr/bin/python3
"""`commit()` succeeds with only the later items saved, if an outage fails a read of a database that was attached after BEGIN.

Each file follows the transaction for itself (callbacks/src/nesting.rs), and that one has not heard it begin. If its empty
transaction ends at the first error, the next SAVEPOINT begins one that commits. The control attaches it before BEGIN.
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
db.execute("CREATE TABLE log(line)")
connect("prices").executescript("""CREATE TABLE cold(v);
    WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 3000) INSERT INTO cold SELECT randomblob(900) FROM c""")
app, attach = Shell("file:shop?vfs=pagefold"), ["ATTACH 'file:prices?vfs=pagefold' AS prices"]
begin = ["BEGIN", "INSERT INTO log VALUES ('order')"]
app.must(*(attach + begin if CONTROL else begin + attach), "SAVEPOINT item")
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
