"""As integer_keys_outlast_first_purge, with a window that is too long for the purge to wait for. The first purge succeeded,
though its oldest version had keys of deleted rows. It must fail, and one a window later must succeed.
"""

import random
import time

from rig.by_url import connect, must, pf, serve
from rig.script import verdict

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
must(url, "retention", "shop", "11s")
purges = []
for _ in range(2):
    time.sleep(12)
    purges.append(pf(url, "gc", "shop", "--purge"))
is_right = "integer keys" in purges[0].stderr and purges[0].returncode != 0 and purges[1].returncode == 0
verdict(not is_right, f"the two purges said {[it.stderr or it.stdout for it in purges]}")
