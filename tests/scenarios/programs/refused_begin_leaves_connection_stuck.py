#!/usr/bin/python3
"""A transaction that began with SAVEPOINT never ends after a freeze, if a BEGIN has been refused inside it.

Some libraries try BEGIN to learn whether they are in a transaction. If that counts as its opening, an empty transaction is
kept open for a ROLLBACK that never comes. The control tries no BEGIN.
"""

import os
import signal
import time

from rig.applications import Shell, failed, shop
from rig.processes import freeze_group
from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_WRITERS"] = "one"
db, add = shop(), "INSERT INTO log VALUES (1)"
app = Shell("file:shop?vfs=pagefold")
app.must("SAVEPOINT work", add)
need(CONTROL or failed(app.sql("BEGIN")), "BEGIN was not refused")
freeze_group(app.process.pid)
time.sleep(4)
db.execute("UPDATE stock SET n = n + 50")
os.killpg(app.process.pid, signal.SIGCONT)
time.sleep(1)
need(failed(app.sql(add)), "the lock did not lapse")
app.must("ROLLBACK TO work"), app.sql("RELEASE work")
worked = [not failed(app.sql(add)) for _ in range(10)]
verdict(not worked[-1], f"{sum(worked)} of 10 later writes worked")
