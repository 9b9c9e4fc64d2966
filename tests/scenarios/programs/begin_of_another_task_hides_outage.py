#!/usr/bin/python3
"""On a connection that Python's tasks share, an order's `COMMIT` does not succeed once the order is lost.

While the order's task waits, a second one's query meets an outage, and a third sends `BEGIN`. A local file refuses that.

The control has no outage.
"""

import asyncio
import os
import signal

os.environ["PAGEFOLD_TIMEOUT"] = "2"
from rig.c_interface import elsewhere
from rig.connections import SERIES, connect
from rig.programs import serve
from rig.script import CONTROL, need, verdict


async def write(line):
    db.execute("BEGIN")
    db.execute("INSERT INTO log VALUES (?)", [line])
    await asyncio.sleep(0)
    db.execute("COMMIT")


async def report():
    if not CONTROL:
        server.send_signal(signal.SIGSTOP)
    try:
        db.execute("SELECT sum(length(v)) FROM cold").fetchall()
    finally:
        server.send_signal(signal.SIGCONT)


async def all_three():
    return await asyncio.gather(write("order"), report(), write("other"), return_exceptions=True)


server = serve()
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q")
db = connect("shop")
order, query, other = asyncio.run(all_three())
need(CONTROL or query, "the query met no outage")
saved = elsewhere("shop", "SELECT line FROM log")
verdict(not order and ("order",) not in saved, f"the order raised {order!r}, the other {other!r}, and the log has {saved}")
