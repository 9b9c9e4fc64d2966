#!/usr/bin/python3
"""After an online index beside an open cursor, an old extension reads its table as it was before others' commits.

Cause: it takes all that it has read to be the same in its new version, and asks no server. The control closes the cursor.
"""

import sqlite3

from lib import CONTROL, SERIES, connect, elsewhere, give_up, serve, verdict

url = serve("data").url
db = connect(url, "shop", timeout=20)
db.executescript(
    "CREATE TABLE bookings(id INTEGER PRIMARY KEY, state, note); CREATE TABLE migrations(id);"
    "INSERT INTO migrations VALUES (1), (2), (3);"
    + SERIES % 60000
    + "INSERT INTO bookings SELECT i, 'open', hex(randomblob(60)) FROM q"
)
(
    db.execute("BEGIN IMMEDIATE"),
    db.execute("PRAGMA pagefold_online_indexes"),
    db.execute("CREATE INDEX by_state ON bookings(state)"),
)
theirs = elsewhere(
    url, "shop", "UPDATE bookings SET state = 'paid' WHERE id = 5", "DELETE FROM bookings WHERE id = 6", "PRAGMA pagefold_version"
)
if isinstance(theirs, str):
    give_up("the other writer failed: " + theirs)
cursor = db.execute("SELECT id FROM migrations")
cursor.fetchone()
if CONTROL:
    cursor.close()
QUERIES = "SELECT id, state FROM bookings WHERE id IN (5, 6)", "SELECT id FROM bookings WHERE state = 'paid'"
try:
    db.execute("COMMIT")
    own = db.execute("PRAGMA pagefold_version").fetchone()[0]
    seen = [[list(row) for row in db.execute(query)] for query in QUERIES]
except sqlite3.OperationalError as error:
    verdict(error.sqlite_errorcode & 255 != sqlite3.SQLITE_BUSY, str(error))
true = [elsewhere(url, "shop", query) for query in QUERIES]
verdict(
    seen != true,
    f"others made version {theirs[0][0]}, and this connection version {own}. It then reads {seen}, where that version has {true}",
)
