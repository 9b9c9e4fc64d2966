"""A read token keeps 300 versions open. History then grows past its limit, and commits are refused whatever the window.
Cause: only 256 pinned versions are kept singly. Any further one keeps all later versions too, and those count against the limit.
Control: it keeps 200.
"""

import os
import sqlite3
import time

from rig.by_url import connect, must
from rig.script import CONTROL, verdict
from rig.tenants import become, guarded

os.environ["PAGEFOLD_MAX_HISTORY_SIZE"] = "3MB"
url = guarded().url
db = connect(url, "shop")
db.execute("CREATE TABLE t AS SELECT 0 AS v")
become("shop", "read")
readers = [connect(url, "shop") for _ in range(200 if CONTROL else 300)]
for reader in readers:
    db.execute("UPDATE t SET v = v + 1")
    reader.executescript("BEGIN; SELECT * FROM t")
become("*", "admin")
must(url, "retention", "shop", "1s")
for count in range(3):
    try:
        db.execute("UPDATE t SET v = randomblob(2000000)")
    except sqlite3.Error:
        if "history" not in db.execute("PRAGMA pagefold_error").fetchone()[0]:
            raise
        verdict(True, f"beside {len(readers)} readers, a commit is refused after {count} of 2 MB that have expired")
    time.sleep(2)
    must(url, "gc", "shop")
verdict(False, "no commit is refused")
