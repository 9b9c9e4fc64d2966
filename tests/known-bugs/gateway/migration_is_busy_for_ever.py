#!/usr/bin/python3
"""Through the gateway, a migration that adds a checked column is busy again and again, for as long as others keep writing.

Cause: only the connection that has failed remembers that it needs the exact file (`NeedsExactView` in
transaction/src/transaction.rs). Each transaction of @libsql/client is a new stream with a new connection, so every attempt is a
first one.

Control: the same statements are tried again on one stream.
"""

import time

from rig.callers import Caller, outcome
from rig.gateway import Refused, gateway
from rig.libsql import node_client
from rig.programs import serve
from rig.script import CONTROL, give_up, in_thread, verdict

STEPS = ["CREATE TABLE migrations(id)", "ALTER TABLE rooms ADD COLUMN beds INT NOT NULL DEFAULT 1 CHECK (beds > 0)"]


def write():
    while True:
        outcome(Caller(ours, "shop").once, "INSERT INTO visits VALUES (NULL)")
        time.sleep(0.005)


def on_one_stream():
    stream, errors = Caller(ours, "shop"), []
    while len(errors) < 30 and isinstance(
        error := outcome(lambda: [stream.run(sql) for sql in ["BEGIN IMMEDIATE", *STEPS, "COMMIT"]]), Refused
    ):
        errors.append(error.code)
        stream.run("ROLLBACK")
        time.sleep(0.5)
    return errors


serve()
ours = gateway()
Caller(ours, "shop").script("CREATE TABLE rooms(id); INSERT INTO rooms VALUES (1); CREATE TABLE visits(id INTEGER PRIMARY KEY)")
for _ in range(3):
    in_thread(write)
time.sleep(2)
errors = (
    on_one_stream()
    if CONTROL
    else node_client(
        ours.port,
        "shop",
        """
    const errors = [];
    while (errors.length < 30) {
        const transaction = await db.transaction("write");
        try {
            for (const sql of given) await transaction.execute(sql);
            await transaction.commit();
            break;
        } catch (error) {
            errors.push(error.message);
            await transaction.rollback();
            await new Promise((done) => setTimeout(done, 500));
        }
    }
    return errors;
""",
        STEPS,
    )
)
print(*set(errors), sep="\n")
all("SQLITE_BUSY" in error for error in errors) or give_up("another error")
verdict(len(errors) >= 10, f"the migration was busy {len(errors)} times, of at most 30 attempts")
