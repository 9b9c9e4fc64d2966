"""In plain mode, an ended holder that has a cursor open gets SQLITE_READONLY from its next write, and a plain SQLITE_ERROR from
its COMMIT. Nothing is saved.
Promise: monitoring.md, "Who holds the lock".

Cause: without SQLite's internals only an interruption gives the right code, and that would last until the cursor is closed.

Control: the extension may use SQLite's internals.
"""

import os

from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "on" if CONTROL else "off"
from rig.by_url import connect, must, serve  # noqa: E402
from rig.connections import attempt  # noqa: E402

WRITE = "INSERT INTO t VALUES (4)"
url, told = serve("server").url, {}
for name, sql in ("write", WRITE), ("commit", "COMMIT"):
    db = connect(url, name, timeout=30)
    db.executescript(f"CREATE TABLE t(a); INSERT INTO t VALUES (1), (2), (3); BEGIN EXCLUSIVE; {WRITE}")
    cursor = db.execute("SELECT a FROM t")
    need("has ended" in must(url, "locks", name, "--end"), "the hold was not ended")
    told[name] = attempt(db, sql)
verdict(any("INTERRUPT" not in str(it) for it in told.values()), f"ended holders were told {told}")
