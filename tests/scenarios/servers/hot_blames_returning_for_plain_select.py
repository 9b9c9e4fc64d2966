"""`hot` says that a plain SELECT at the start of a locked transaction has RETURNING, and took the whole database."""

from rig.by_url import connect, must, serve
from rig.connections import overlap
from rig.script import verdict, wait_for

url = serve("server").url
db, other = connect(url, "shop"), connect(url, "shop")
db.executescript("CREATE TABLE slots(id INTEGER PRIMARY KEY, booked); INSERT INTO slots VALUES (1, 0)")


def is_reported():
    overlap(db, other)
    db.executescript("BEGIN TRANSACTION locked; SELECT booked FROM slots WHERE id = 1; UPDATE slots SET booked = 1; COMMIT")
    overlap(db, other)
    db.execute("UPDATE slots SET booked = booked + 1 WHERE id = 1")
    return "Statements: 0 by" not in must(url, "hot", "shop", "--statements")


is_heard = wait_for(is_reported, 60)
said = must(url, "hot", "shop")
verdict(not is_heard or "RETURNING" in said, said)
