#!/usr/bin/python3
"""`PRAGMA data_version` changes after a connection's own commits, so a watcher that writes a note is woken by it for ever.

Cause: SQLite counts it up whenever it empties its cache, as it must for each writer whose reads are to be validated.
"""

from rig.connections import one
from rig.lone import connect
from rig.programs import serve
from rig.script import need, verdict

serve()
db, other = connect("shop"), connect("shop")
db.executescript("CREATE TABLE bookings(guest); CREATE TABLE noticed(at)")
seen = one(db, "PRAGMA data_version")
other.execute("INSERT INTO bookings VALUES ('first')")
for turn in range(20):
    if (now := one(db, "PRAGMA data_version")) != seen:
        seen = now
        db.execute("INSERT INTO noticed VALUES (?)", [turn])
notices = one(db, "SELECT count(*) FROM noticed")
need(notices, "the other connection's commit was not noticed")
verdict(notices > 1, f"one commit by another connection was noticed {notices} times in 20 looks")
