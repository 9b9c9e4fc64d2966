#!/usr/bin/python3
"""A cold query that looks rows up through an index takes a round trip for each page, once it has read more than its process
caches.

Cause: the scout follows SQLite a window behind. A page that was a hit in the cache is not kept for it
(client/src/context/prefetch.rs), so once the cache evicts, it stops at a page that SQLite has long passed. Nothing brings it
back to where SQLite is.

Control: `PAGEFOLD_CACHE=2GB`, which holds the whole table.
"""

import os
import sqlite3
import threading

from rig.connections import connect, stats
from rig.packages import must
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, give_up, verdict

SIZE, WANTED = 6000000, 1500000
serve()
local = sqlite3.connect(TMP + "/seed")
local.executescript(f"""PRAGMA journal_mode = off; CREATE TABLE t(id INTEGER PRIMARY KEY, customer, note);
    WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < {SIZE})
    INSERT INTO t SELECT i, abs(random() % {SIZE}), printf('%100d', i) FROM c;
    CREATE INDEX by_customer ON t(customer)""")
must(pf("import", TMP + "/seed", "shop", timeout=400))
if CONTROL:
    os.environ["PAGEFOLD_CACHE"] = "2GB"
db, query = connect("shop", timeout=60), f"SELECT count(*), sum(length(note)) FROM t WHERE customer < {WANTED}"
(timer := threading.Timer(70, db.interrupt)).start()
try:
    db.execute(query).fetchall() == local.execute(query).fetchall() or verdict(True, "the answer was wrong")
except sqlite3.OperationalError as error:
    print("after 70 s:", error) if "interrupted" in str(error) else give_up(error)
timer.cancel()
counts = stats(db)
verdict(
    counts["round_trips"] > 20000,
    "looking up {} rows took {} round trips. Of {} pages that were prefetched, {} were read".format(
        WANTED, counts["round_trips"], counts["prefetched"], counts["prefetch_hits"]
    ),
)
