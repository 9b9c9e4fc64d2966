#!/usr/bin/python3
"""After a large commit beside an open cursor, an old extension reads a `sqlite_sequence` that no version had.

Cause: the owner has merged that page, and the extension serves its own copy whatever it is told. The control closes the cursor.
"""

import sqlite3

from lib import CONTROL, SERIES, connect, elsewhere, give_up, serve, verdict

url = serve("data").url
db = connect(url, "shop", timeout=20)
db.executescript("""CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, what);
    CREATE TABLE docs(id INTEGER PRIMARY KEY AUTOINCREMENT, body);
    CREATE TABLE todo(id); INSERT INTO todo VALUES (1), (2), (3);
    INSERT INTO orders VALUES (1, 1); INSERT INTO docs VALUES (1, 1)""")
db.execute("BEGIN IMMEDIATE"), db.execute(SERIES % 3000 + "INSERT INTO docs(body) SELECT zeroblob(3000) FROM q")
cursor = db.execute("SELECT id FROM todo")
cursor.fetchone()
if elsewhere(url, "shop", "INSERT INTO orders(what) VALUES (2)") != []:
    give_up("the other writer failed")
if CONTROL:
    cursor.close()
try:
    db.execute("COMMIT")
    seen = [list(row) for row in db.execute("SELECT * FROM sqlite_sequence")]
except sqlite3.OperationalError as error:
    verdict(error.sqlite_errorcode & 255 != sqlite3.SQLITE_BUSY, str(error))
true = elsewhere(url, "shop", "SELECT * FROM sqlite_sequence")
verdict(seen != true, f"after its commit the connection reads {seen}, where the version that it made has {true}")
