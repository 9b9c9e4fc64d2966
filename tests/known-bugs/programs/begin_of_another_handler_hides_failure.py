#!/usr/bin/python3
"""On a connection that tasks share, one task's `BEGIN` silently ends another's transaction, whose `COMMIT` was busy.

The owner's next `COMMIT` then succeeds with its order lost, or its `ROLLBACK` leaves half of the other's
work saved. 0.2.0 did the same. A local file refuses that `BEGIN`, and its task tries again later. It takes one conflict and
no fault.

Cause: any `BEGIN` ends a failed transaction (`ends_before` in crates/callbacks/src/machine.rs), though its sender may not be
the owner.

The control has no rival.
"""

import asyncio
import sqlite3

from rig.applications import serve
from rig.connections import connect
from rig.script import CONTROL, need, verdict


async def sell(db, repeats):
    db.execute("BEGIN")
    [(n,)] = db.execute("SELECT n FROM stock").fetchall()
    db.execute("UPDATE stock SET n = ?", [n - 1])
    db.execute("INSERT INTO log VALUES ('order')")
    rival.execute("SELECT 1" if CONTROL else "UPDATE stock SET n = n + 50")
    try:
        db.execute("COMMIT")
    except sqlite3.OperationalError:
        lost.append(repeats)
        await asyncio.sleep(0.1)
        db.execute("COMMIT" if repeats else "ROLLBACK")
        return "sold" if repeats else "not sold"
    return "sold"


async def move(db):
    for _ in range(20):
        try:
            db.execute("BEGIN")
            break
        except sqlite3.OperationalError:
            await asyncio.sleep(0.05)
    else:
        return "not moved"
    db.execute("INSERT INTO log VALUES ('debit')")
    await asyncio.sleep(0.3)
    db.execute("INSERT INTO log VALUES ('credit')")
    db.execute("COMMIT")
    return "moved"


async def both(db, repeats):
    return await asyncio.gather(sell(db, repeats), move(db), return_exceptions=True)


serve(None, "--turn-lease", "0")
rival, lost, wrong = connect("shop"), [], []
rival.executescript("CREATE TABLE stock AS SELECT 9 AS n; CREATE TABLE log(line)")
for repeats in True, False:
    rival.execute("DELETE FROM log")
    db = connect("shop")
    told = asyncio.run(both(db, repeats))
    db.close()
    saved = [line for (line,) in rival.execute("SELECT line FROM log")]
    if told[0] == "sold" and "order" not in saved or ("debit" in saved) != ("credit" in saved):
        wrong.append(f"the tasks were told {told}, and the log has {saved}")
need(CONTROL or len(lost) == 2, "a commit met no conflict")
verdict(wrong, "; ".join(wrong) or "each was saved whole or refused")
