#!/usr/bin/python3
"""In a database that has been analyzed, a conflict after a ROLLBACK TO that undid a change of the schema must be a busy error.

The snapshot has moved inside the savepoint, so the next read fails. SQLite makes that as it loads `sqlite_stat1`, and hides it.
"""

from rig.connections import SERIES, attempt, failed
from rig.lone import connect
from rig.programs import serve
from rig.script import need, verdict

serve("--force-rows")
other = connect("shop")
for table in "slot", "guest":
    other.execute(f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, n)")
    other.execute(SERIES % 20 + f"INSERT INTO {table} SELECT i, 0 FROM q")
other.execute("ANALYZE")
STEPS = ["BEGIN IMMEDIATE", "UPDATE guest SET n = n + 1 WHERE id = 2", "SAVEPOINT s", "UPDATE slot SET n = n + 1 WHERE id = 1"]
STEPS += ["UPDATE guest SET n = n + 1 WHERE id = 1", "INSERT INTO slot(n) VALUES (0)", "CREATE TABLE z(a)", "ROLLBACK TO s"]
LAST, errors = "UPDATE slot SET n = n + 1 WHERE id = 5", []
for places in range(32):
    db = connect("shop")
    db.execute("UPDATE slot SET n = n + 1 WHERE id = 3")
    for place, sql in enumerate([*STEPS, LAST]):
        if failed(outcome := attempt(db, sql)):
            errors += [outcome] * (sql == LAST)
            break
        if places >> place & 1:
            for table in "slot", "guest":
                other.execute(f"UPDATE {table} SET n = n + 1 WHERE id = 9")
    db.close()
need(errors, "that statement met no conflict")
verdict(any("BUSY" not in error for error in errors), f"it failed {len(errors)} times, with {set(errors)}")
