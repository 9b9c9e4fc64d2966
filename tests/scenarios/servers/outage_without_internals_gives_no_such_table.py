#!/usr/bin/python3
"""With `PAGEFOLD_SQLITE_INTERNALS=never`, a query of a table that another has created gives "no such table" in an outage.

Cause: SQLite keeps the error from its cached schema if the check of that schema fails, unless for a lack of memory.
"""

import os

from rig.applications import serve
from rig.connections import attempt, connect
from rig.processes import kill_tree
from rig.programs import free_port
from rig.script import need, verdict

os.environ.update(PAGEFOLD_TIMEOUT="2s", PAGEFOLD_SQLITE_INTERNALS="never")
port = free_port()
server = serve(port)
db = connect("shop", timeout=1)
db.execute("CREATE TABLE t(a)")
db.execute("SELECT * FROM t").fetchall()
connect("shop").execute("CREATE TABLE orders(a)")
kill_tree(server)
try:
    answer = attempt(db, "SELECT * FROM orders")
except MemoryError:
    answer = "out of memory"
# A table that it knows of gives the outage's own error.
known = attempt(db, "SELECT a FROM t")
need("locked" in known or "I/O error" in known, f"a known table gave {known}")
serve(port)
db.execute("PRAGMA busy_timeout = 60000")
need(attempt(db, "SELECT * FROM orders") == [], "the connection did not recover")
verdict(answer != "out of memory", f"the query gave {answer}")
