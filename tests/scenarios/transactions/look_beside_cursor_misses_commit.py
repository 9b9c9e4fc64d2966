#!/usr/bin/python3
"""Beside an open cursor, the look after SQLITE_IOERR_FSYNC is answered from before the connection's own saved commit.

A loop over a query books each row. One commit is saved, and an outage hides the answer. With the network back, the loop looks
for the row as the manual says, and is told with no error that there is none. It books the row again once the loop has ended, so
it is there twice. 5645dc8 has it too: 5fe4889f is incomplete. Promises: B5 (a reader sees its own earlier commits), D18 (a
cursor left open across a commit sees that version, or is busy), D3.

Cause: an unsettled commit is asked after only in `Connection::begin`. A cursor keeps SQLite's shared lock, so there is no new
snapshot, and the connection goes on from the old one as if the commit had failed. It should be busy until the cursor is reset.

Control: the query is read to its end first.
"""

import os
import time

from rig.connections import attempt
from rig.lone import connect, elsewhere
from rig.network import drop_packets as drop
from rig.network import own_network
from rig.programs import serve
from rig.script import CONTROL, need, verdict

own_network()
port = serve().port
os.environ["PAGEFOLD_TIMEOUT"] = os.environ.get("TIMEOUT", "1s")
db = connect("shop", timeout=5)
db.executescript("CREATE TABLE bookings(ref); CREATE TABLE todo(ref); INSERT INTO todo VALUES (1), (2), (3)")
cursor, again = db.execute("SELECT ref FROM todo"), []
for (ref,) in cursor.fetchall() if CONTROL else cursor:
    db.execute("BEGIN"), db.execute("INSERT INTO bookings VALUES (?)", [ref])
    drop(f"tcp sport {port:.0f}")
    outcome = attempt(db, "COMMIT")
    need("IOERR_FSYNC" in outcome, outcome)
    db.rollback(), drop(), time.sleep(1)
    need(elsewhere("shop", "SELECT ref FROM bookings") == [(1,)], "it was not saved")
    seen = attempt(db, "SELECT count(*) FROM bookings WHERE ref = ?", [ref])
    break
cursor.close()
if seen == [(0,)]:
    db.execute("INSERT INTO bookings VALUES (1)")
verdict(
    seen == [(0,)],
    "the look for its own saved row gave {}, and the table now has {}".format(
        seen, elsewhere("shop", "SELECT ref FROM bookings")
    ),
)
