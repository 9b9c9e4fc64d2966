#!/usr/bin/python3
"""After a commit beside an open cursor, an old extension answers a cached `PRAGMA freelist_count` from its old snapshot.

Cause: SQLite reads its own page 1, and no server is asked. The control closes the cursor.
"""

import sqlite3

from lib import CONTROL, SERIES, connect, elsewhere, give_up, serve, verdict

url = serve("data").url
db = connect(url, "shop", timeout=20)
db.executescript(
    "CREATE TABLE old(body); CREATE TABLE todo(id, done); INSERT INTO todo VALUES (1, 0), (2, 0), (3, 0);"
    + SERIES % 300
    + "INSERT INTO old SELECT zeroblob(4000) FROM q"
)
db.execute("PRAGMA freelist_count").fetchall()
cursor = db.execute("SELECT id FROM todo")
if elsewhere(url, "shop", "DELETE FROM old", "INSERT INTO old VALUES ('new')") != []:
    give_up("the other writer failed")
db.execute("UPDATE todo SET done = 1 WHERE id = 1")
if CONTROL:
    cursor.close()
try:
    seen = db.execute("PRAGMA freelist_count").fetchone()[0]
except sqlite3.OperationalError as error:
    verdict(error.sqlite_errorcode & 255 != sqlite3.SQLITE_BUSY, str(error))
version = db.execute("PRAGMA pagefold_version").fetchone()[0]
true = connect(url, "shop", f"&version={version}").execute("PRAGMA freelist_count").fetchone()[0]
verdict(seen != true, f"at version {version} the connection counts {seen} free pages, and that version has {true}")
