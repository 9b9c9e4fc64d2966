#!/usr/bin/python3
"""The previous release's `backup` must not take a sound checkpoint of this release for damaged, and delete it.

Promises D41 (a backup only adds) and D55. This release's command backs shop up, with a window of 30 days. Someone then deletes
the rows, shortens the window and collects. A machine that is not upgraded yet runs its `backup` to the same place.
Control: that is of this release too.
"""

import time

from rig.by_url import connect, must, rows, say, serve
from rig.clocks import now
from rig.programs import previous, using
from rig.script import BIN, CONTROL, TMP, verdict

url, fresh = serve("server").url, serve("fresh").url
db = connect(url, "shop")
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
db.execute(
    "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 500) SELECT n, "
    "randomblob(1000) FROM c"
)
# A short window stands for a database that has been in use for longer than its window.
must(url, "retention", "shop", "6s")
for _ in range(5):
    for n in range(40):
        db.execute("UPDATE t SET x = randomblob(1000) WHERE id % 10 = ?", [n % 10]), time.sleep(0.05)
    must(url, "gc", "shop")
must(url, "retention", "shop", "30d")
moment = now()
must(url, "backup", "--to", TMP + "/backup")

db.execute("DELETE FROM t"), db.close()
must(url, "retention", "shop", "1s"), time.sleep(3), must(url, "gc", "shop", "--purge")
with using(BIN if CONTROL else previous()):
    say(url, "backup", "--to", TMP + "/backup")
say(fresh, "recover", "--from", TMP + "/backup")
answer = rows(fresh, "shop", "SELECT count(*) FROM t", "&at=" + moment)
answer == [[500]] or say(fresh, "export", "shop", TMP + "/shop.db", "--at", moment)
verdict(
    answer != [[500]],
    f"shop had 500 rows at {moment}, when it was backed up with a window of 30 days. The backup now gives: {answer}",
)
