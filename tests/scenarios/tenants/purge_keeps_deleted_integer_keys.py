"""Under `secure_delete on`, the newest version keeps the INTEGER PRIMARY KEYs of some deleted rows, so no purge erases them.
Promise: erasure.md ("Erasing a person" needs no VACUUM under that setting). Cause: SQLite keeps a deleted row's key as a
divider in an interior page, and the owner clears only unused bytes. Control: VACUUM runs after the deletion.
"""

import random

from rig.by_url import connect, must, serve
from rig.script import CONTROL, TMP, verdict

url, chance = serve("server").url, random.Random(1)
cards = sorted(chance.randrange(4 * 10**15, 5 * 10**15) for _ in range(3000))
gone = chance.sample(cards, 900)
db = connect(url, "shop")
db.execute("CREATE TABLE cards(number INTEGER PRIMARY KEY, rest)")
must(url, "set", "shop", "secure_delete", "on")
for sql, numbers in ("INSERT INTO cards VALUES (?, zeroblob(200))", cards), ("DELETE FROM cards WHERE number = ?", gone):
    db.execute("BEGIN")
    db.executemany(sql, [[number] for number in numbers])
    db.execute("COMMIT")
db.execute("VACUUM" if CONTROL else "SELECT 1")
must(url, "gc", "shop", "--purge")
must(url, "export", "shop", TMP + "/copy.db")
file = open(TMP + "/copy.db", "rb").read()


def varint(number):
    return bytes((number >> 7 * place) & 127 | (128 if place else 0) for place in reversed(range(8)))


left = sum(varint(number) in file for number in gone)
verdict(left > 0, f"of {len(gone)} deleted numbers, the newest version has {left}")
