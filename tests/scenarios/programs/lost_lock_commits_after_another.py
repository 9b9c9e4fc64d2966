#!/usr/bin/python3
"""A `locked` transaction that has lost the lock goes on and commits, though another has committed meanwhile.

The manual says that any such holder is busy, and one of `BEGIN EXCLUSIVE` is, which is the control. But `insist_on_lock`
(crates/sqlite/src/database/lock.rs) is called only if `asks_for_lock` (purpose.rs), which ignores names. That leaves
out `transaction(fn)` and the middlewares too. The database stays serializable.
"""

import signal
import time

from rig.applications import Shell, failed, shop
from rig.script import CONTROL, verdict

db = shop()
db.execute("PRAGMA busy_timeout = 15000")
passed = []
for begin in ["BEGIN EXCLUSIVE"] if CONTROL else ["BEGIN TRANSACTION locked", "BEGIN IMMEDIATE TRANSACTION locked"]:
    holder = Shell("file:shop?vfs=pagefold")
    holder.must(begin, "INSERT INTO log VALUES ('under the lock')")
    holder.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    db.execute("UPDATE stock SET n = n + 50")
    holder.process.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    if not any(failed(holder.sql(it)) for it in ("INSERT INTO log VALUES ('after the pause')", "COMMIT")):
        passed.append(begin)
verdict(bool(passed), f"the paused holder committed after {passed}")
