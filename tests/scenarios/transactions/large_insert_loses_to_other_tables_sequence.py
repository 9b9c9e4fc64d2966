#!/usr/bin/python3
"""A large transaction loses to an insert into another AUTOINCREMENT table, if the owner no longer has the snapshot's
`sqlite_sequence` in memory.

One process loads rows into `docs`, with ids below its sequence (a reload, or an upsert). Another inserts into `orders`, and the
log is then folded. The COMMIT is busy: "another transaction changed table sqlite_sequence first". Nobody has touched that by
hand. New in 79f32aac: 5645dc8 commits. THEN=gc (the default) or THEN=restart picks what empties the memory. With TABLES=300, so
that `sqlite_sequence` has several pages, a plain INSERT with new ids loses too. Promise: D71 (a large transaction loses only if
others changed a table before it locked that).

Cause: `merge_sequences` (validator/src/sequences.rs) now reads the table as of the snapshot. A stale page that the commit has
read and not written can come only from `past.page`, which is the cache, and `map_err(|_| conflict)` makes a miss a conflict.
Nothing loads that page first.

Control: nothing empties the memory.
"""

import os

from rig.connections import SERIES, attempt, failed
from rig.lone import connect, elsewhere
from rig.packages import must
from rig.programs import pf, serve
from rig.script import CONTROL, need, verdict

then, tables = "nothing" if CONTROL else os.environ.get("THEN", "gc"), int(os.environ.get("TABLES", 0))
server = serve()
db = connect("shop")
names = ["orders", *((f"some_other_table_{i:.0f}") for i in range(tables)), "docs"]
db.executescript(
    "BEGIN; {} COMMIT".format(
        "".join(
            f"CREATE TABLE {it}(id INTEGER PRIMARY KEY AUTOINCREMENT, body); INSERT INTO {it} VALUES (100000, 1);" for it in names
        )
    )
)
db.execute("BEGIN IMMEDIATE")
db.execute(SERIES % 3000 + ("INSERT INTO docs SELECT {}, zeroblob(3000) FROM q").format("NULL" if tables else "i"))
need(elsewhere("shop", SERIES % 1 + "INSERT INTO orders(body) SELECT zeroblob(3000) FROM q") == [], "the other writer failed")
if then == "gc":
    must(pf("gc", "shop"))
if then == "restart":
    server.terminate(), server.wait(), serve(port=server.port)
outcome = attempt(db, "COMMIT")
verdict(failed(outcome), "the COMMIT gave {} {}".format(outcome, attempt(db, "PRAGMA pagefold_error")))
