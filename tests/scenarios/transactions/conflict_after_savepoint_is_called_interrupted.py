#!/usr/bin/python3
"""With a trace callback and no fault, the write after a ROLLBACK TO gets SQLITE_INTERRUPT, and its transaction is rolled back.

The savepoint has attached a database in memory and written there, while another connection commits other rows.
Promise: D10. Cause: `stop` in sqlite/src/database/doomed.rs, from `stop_if_inconsistent`. The control sets no callback.
"""

from rig.connections import SERIES, attempt, failed, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
other = connect("shop")
for table in "slot", "guest", "booking":
    other.execute(f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, n)")
    other.execute(SERIES % 20 + f"INSERT INTO {table} SELECT i, 0 FROM q")
STEPS = [
    "BEGIN IMMEDIATE",
    "SAVEPOINT s",
    "UPDATE slot SET n = n + 1 WHERE id = 1",
    "UPDATE guest SET n = n + 1 WHERE id = 1",
    "UPDATE slot SET n = n + 1 WHERE id = 2",
    "ATTACH ':memory:' AS side",
    "CREATE TABLE side.scratch AS SELECT zeroblob(30000)",
    "UPDATE booking SET n = n + 1 WHERE id = 1",
    "ROLLBACK TO s",
    "UPDATE booking SET n = n + 1 WHERE id = 2",
    "COMMIT",
]
errors = set()
for _ in range(30):
    db = connect("shop")
    CONTROL or db.set_trace_callback(len)
    for _ in range(2):
        db.execute("UPDATE slot SET n = n + 1 WHERE id = 3")
    overlap(db, other)
    for sql in STEPS:
        if failed(outcome := attempt(db, sql)):
            errors.add(f"{outcome} from {sql}")
            break
        for table in "slot", "guest":
            other.execute(f"UPDATE {table} SET n = n + 1 WHERE id = 9")
    db.close()
verdict(any("BUSY" not in error for error in errors), f"the errors were {errors}")
