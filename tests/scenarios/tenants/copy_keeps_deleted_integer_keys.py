"""`fork` with a token, and `create --from`, hand over the INTEGER PRIMARY KEYs of some deleted rows, such as phone or card
numbers. Promise: security.md ("A fork gives away nothing that was deleted before it"), tenants.md ("no remains of its
deleted rows"). Cause: SQLite keeps a deleted row's key as a divider in an interior page, and scrub.rs clears only what is
in no cell. Control: the key is a text.
"""

import random
import sqlite3

from rig.by_url import connect, must
from rig.script import CONTROL, TMP, verdict
from rig.tenants import become, guarded

url, chance = guarded().url, random.Random(1)
cards = sorted(chance.randrange(4 * 10**15, 5 * 10**15) for _ in range(3000))
gone = chance.sample(cards, 900)
db = connect(url, "acme/shop")
db.execute(f"CREATE TABLE cards(number {'TEXT' if CONTROL else 'INTEGER'} PRIMARY KEY, rest)")
for sql, numbers in ("INSERT INTO cards VALUES (?, zeroblob(200))", cards), ("DELETE FROM cards WHERE number = ?", gone):
    db.execute("BEGIN")
    db.executemany(sql, [[number] for number in numbers])
    db.execute("COMMIT")
must(url, "fork", "acme/shop", "bravo/fork")
must(url, "create", "bravo/copy", "--from", "acme/shop")
become("bravo/*", "read")


def varint(number):
    return bytes((number >> 7 * place) & 127 | (128 if place else 0) for place in reversed(range(8)))


left = {}
for name in "bravo/fork", "bravo/copy":
    must(url, "export", name, TMP + "/copy.db", "--force")
    file = open(TMP + "/copy.db", "rb").read()
    copy = sqlite3.connect(TMP + "/copy.db")
    assert copy.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    assert sum(copy.execute("SELECT count(*) FROM cards WHERE number = ?", [it]).fetchone()[0] for it in cards) == 2100
    copy.close()
    left[name] = sum(varint(number) in file or str(number).encode() in file for number in gone)
verdict(any(left.values()), f"of {len(gone)} deleted numbers, the other tenant can read {left}")
