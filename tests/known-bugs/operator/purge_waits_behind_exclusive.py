#!/usr/bin/python3
"""Under `secure_delete`, a purge that has keys to clear does not end while an application keeps `BEGIN EXCLUSIVE` open, and says
nothing of what it waits for.

Cause: it clears the keys of deleted rows in commits of its own (cli/src/scrub/dividers.rs), which need the lock like any other.

Control: the transaction is a plain `BEGIN` that has read.
"""

import subprocess
import time

from rig.by_url import connect, must, serve, spawn, write
from rig.script import CONTROL, verdict

url = serve("data").url
write(
    url,
    "shop",
    "CREATE TABLE t(id INTEGER PRIMARY KEY, a)",
    "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < 2000) INSERT INTO t SELECT i, zeroblob(100) FROM q",
)
must(url, "set", "shop", "secure_delete", "on")
write(url, "shop", "DELETE FROM t WHERE id % 5 = 0")
must(url, "gc", "shop")
db = connect(url, "shop")
db.execute("BEGIN" if CONTROL else "BEGIN EXCLUSIVE"), db.execute("SELECT count(*) FROM t").fetchall()
began, purge = time.monotonic(), spawn(url, "gc", "shop", "--purge")
try:
    purge.wait(30)
except subprocess.TimeoutExpired:
    pass
verdict(purge.poll() != 0, f"after {time.monotonic() - began:.0f} s its status is {purge.poll()}, and it says {purge.said()!r}")
