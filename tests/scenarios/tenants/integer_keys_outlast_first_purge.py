"""Rows are deleted under `secure_delete on`, the window passes, and a purge succeeds. A kept version still has some of their
INTEGER PRIMARY KEYs, until one window after that purge. Promise: erasure.md ("Erasing a person"). Cause: SQLite keeps such keys
as dividers, and only a purge takes them out, by a commit. Control: a purge also runs right after the deletion.
"""

import json
import pathlib
import random
import time

from rig.by_url import connect, must, pf, serve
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
db.close()
deletion = json.loads(must(url, "info", "shop", "--json"))["version"]
CONTROL and must(url, "gc", "shop", "--purge")
must(url, "retention", "shop", "1s")
time.sleep(2)
must(url, "gc", "shop", "--purge")
# Or that version might expire before it is read.
must(url, "retention", "shop", "1h")
is_kept = pf(url, "export", "shop", TMP + "/copy.db", "--version", deletion).returncode == 0


def varint(number: int) -> bytes:
    return bytes((number >> 7 * place) & 127 | (128 if place else 0) for place in reversed(range(8)))


file = pathlib.Path(TMP, "copy.db").read_bytes() if is_kept else b""
left = sum(varint(number) in file for number in gone)
verdict(left > 0, f"of {len(gone)} deleted numbers, a version that is still stored has {left}")
