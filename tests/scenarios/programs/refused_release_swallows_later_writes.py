#!/usr/bin/python3
"""Once an outermost RELEASE has been refused for writing two Pagefold databases, all later writes succeed and none is saved.

SQLite rolls back and stays out of autocommit mode, with no savepoint. Unless that empty transaction is marked as one that
stands in, no statement fails in it, and ROLLBACK TO and RELEASE can't end it. The control uses BEGIN and COMMIT.
"""

from rig.applications import Shell, failed, shop
from rig.connections import connect
from rig.script import CONTROL, need, verdict

db = shop()
connect("archive").execute("CREATE TABLE old(line)")
app = Shell("file:shop?vfs=pagefold")
app.must("ATTACH 'file:archive?vfs=pagefold' AS archive", "BEGIN" if CONTROL else "SAVEPOINT work")
app.must("INSERT INTO log VALUES (0)", "INSERT INTO old VALUES (0)")
need(failed(answer := app.sql("COMMIT" if CONTROL else "RELEASE work")), "the commit was not refused")
app.sql("ROLLBACK TO work"), app.sql("RELEASE work")
steps = "SAVEPOINT work", "INSERT INTO log VALUES (1)", "RELEASE work"
confirmed = sum(not any(failed(app.sql(step)) for step in steps) for _ in range(10))
app.do("db.close()")
[(saved,)] = db.execute("SELECT count(*) FROM log")
verdict(saved != confirmed, f"after {answer!r}, {confirmed} transactions were confirmed, and {saved} are there")
