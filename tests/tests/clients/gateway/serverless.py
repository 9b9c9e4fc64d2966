import sys
from concurrent.futures import ThreadPoolExecutor

import turso_serverless

URL, TOKEN = sys.argv[1:]


def book(_):
    db = turso_serverless.connect(URL, auth_token=TOKEN)
    while True:
        try:
            db.execute("BEGIN IMMEDIATE")
            room = db.execute("SELECT taken FROM rooms").fetchone()[0] + 1
            db.execute("UPDATE rooms SET taken = :room", {"room": room})
            db.executemany("INSERT INTO bookings VALUES (?)", [(room,)])
            db.commit()
            return db.close()
        except turso_serverless.OperationalError as error:
            db.rollback()
            assert "database is locked" in str(error), error


db = turso_serverless.connect(URL, auth_token=TOKEN)
db.executescript("CREATE TABLE rooms AS SELECT 0 AS taken; CREATE TABLE bookings(room UNIQUE)")
list(ThreadPoolExecutor(4).map(book, range(20)))
db.execute("DELETE FROM bookings")
db.rollback()
values = (-(2**63), 0.1, "a\0\u2028é\udcff", b"\0\xff", None)
assert db.execute("SELECT ?, ?, ?, ?, ?", values).fetchall() == [values]
