"""In plain mode, an ended holder that has written to FTS5 gets SQLITE_READONLY from its next write, and a plain SQLITE_ERROR
from its COMMIT.
Promise: monitoring.md, "Who holds the lock".

Control: the extension may use SQLite's internals.
"""

import os

from rig.script import CONTROL, need, verdict

os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "on" if CONTROL else "off"
from rig.by_url import connect, must, serve  # noqa: E402
from rig.connections import attempt, one  # noqa: E402

WRITE = "INSERT INTO words VALUES ('x')"
url, told, counts = serve("server").url, {}, []
for name, sql in ("write", WRITE), ("commit", "COMMIT"):
    db = connect(url, name, timeout=30)
    db.executescript(f"CREATE VIRTUAL TABLE words USING fts5(a); BEGIN EXCLUSIVE; {WRITE}")
    need("has ended" in must(url, "locks", name, "--end"), "the hold was not ended")
    told[name] = attempt(db, sql)
    db.rollback(), db.executescript(f"BEGIN; {WRITE}; COMMIT")
    counts.append(one(db, "SELECT count(*) FROM words"))
is_wrong = any("INTERRUPT" not in str(it) for it in told.values()) or counts != [1, 1]
verdict(is_wrong, f"ended holders were told {told}, and left {counts}")
