#!/usr/bin/python3
"""With a short window, a purge succeeded though its oldest version had integer keys of rows that were deleted before it.

Cause: for such a window `gc` cleared the keys once, slept and purged again, and never looked at what was left.
The daily purge must succeed beside the same deletions.
"""

import random
import re
import sqlite3
import time

from rig.by_url import connect, must, say, serve
from rig.script import TMP, in_thread, verdict

url = serve("server").url
db = connect(url, "shop", timeout=60, check_same_thread=False)
cards = sorted(random.Random(1).sample(range(4 * 10**15, 5 * 10**15), 20000))
db.execute("CREATE TABLE cards(number INTEGER PRIMARY KEY, holder)")
must(url, "set", "shop", "secure_delete", "on")
db.execute("BEGIN")
db.executemany("INSERT INTO cards VALUES (?, zeroblob(600))", zip(cards))
db.execute("COMMIT")
must(url, "retention", "shop", "3s")


def delete():
    for card in random.Random(2).sample(cards, 15000):
        time.sleep(0.004)
        db.execute("DELETE FROM cards WHERE number = ?", [card])


def keys_left(purged):
    must(url, "retention", "shop", "1h")
    must(url, "export", "shop", path := f"{TMP}/{time.time()}.db", "--at", re.search(r"bytes are from (\S+Z)", purged.stdout)[1])
    must(url, "retention", "shop", "3s")
    stored = set(re.findall(rb"(?=([\x87\x88][\x80-\xff]{6}[\x00-\x7f]))", open(path, "rb").read()))
    deleted = set(cards) - {it for (it,) in sqlite3.connect(path).execute("SELECT number FROM cards")}
    return [it for it in deleted if bytes(it >> shift & 127 | 128 * (shift > 0) for shift in range(49, -1, -7)) in stored]


in_thread(delete)
time.sleep(2)
if (purged := say(url, "gc", "shop", "--purge")).returncode == 0 and (left := keys_left(purged)):
    verdict(True, f"the keys of {len(left)} rows that were deleted by the time that it printed are still stored")
verdict(say(url, "gc", "shop", "--purge", "--daily").returncode != 0, "the daily purge fails")
