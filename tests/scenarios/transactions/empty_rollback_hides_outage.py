#!/usr/bin/python3
"""In an outage, a process's first BEGIN IMMEDIATE that is directly followed by ROLLBACK succeeds, so a health check passes once.

Cause: after a process's first 32 transactions, BEGIN IMMEDIATE leaves its request to the next statement. ROLLBACK makes none.
"""

from rig.c_interface import elsewhere
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import verdict

server = serve("--force-rows")
elsewhere("shop", "CREATE TABLE t(n)")
db = connect("shop", timeout=1)
for _ in range(100):
    for sql in "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)", "COMMIT":
        db.execute(sql)
server.kill()
server.wait()
outcomes = [attempt(db, sql) for sql in ("BEGIN IMMEDIATE", "ROLLBACK")]
verdict(not any(map(failed, outcomes)), f"with the server dead, BEGIN IMMEDIATE and ROLLBACK gave {outcomes}")
