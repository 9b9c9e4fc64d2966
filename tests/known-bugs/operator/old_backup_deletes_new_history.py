#!/usr/bin/python3
"""`backup` of 23cab19 takes a sound checkpoint of this release for damaged, deletes it with its packs, and exits with 0.

Promises D41 (a backup only adds: a source that shortens its window takes nothing from it) and D55 (this release works with the
commands of version 4, with no loss). CHANGELOG.md says of the older commands that they "refuse the new layers". Collection
gives a database layers of the new kind at one time and none at another. This release's command backs shop up while it has some,
with a window of 30 days. Someone then deletes the rows, shortens the window and collects. A machine that is not upgraded yet
runs its `backup` to the same place. That warns of damage and succeeds, and the backup no longer has the rows, at any time.

Cause: a checkpoint that can't be decoded counts as damaged (history/src/checkpoint/folder.rs:268), and a run deletes those once
it has stored another (recovery/src/backup.rs:463-471). Nothing shuts version 4 out of a backup that has format 4, as a fence
does version 3. Showed 3 times of 3.

Control: the second run is this release's too.
"""

import time

from lib import CONTROL, TMP, connect, give_up, must, now, old, rows, say, serve, verdict

url, fresh = serve("server").url, serve("fresh").url
db = connect(url, "shop")
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
db.execute(
    "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 500) SELECT n, "
    "randomblob(1000) FROM c"
)
# A short window stands for a database that has been in use for longer than its window.
must(url, "retention", "shop", "6s")
for round in range(15):
    for n in range(40):
        db.execute("UPDATE t SET x = randomblob(1000) WHERE id % 10 = ?", [n % 10]), time.sleep(0.05)
    must(url, "gc", "shop"), must(url, "retention", "shop", "30d")
    must(url, "backup", "--to", (f"{TMP}/trial{round:.0f}"))
    if old(fresh, "recover", "--dry-run", "--from", (f"{TMP}/trial{round:.0f}")).returncode:
        break
    must(url, "retention", "shop", "6s")
else:
    give_up("shop got no layer of the new kind")
moment = now()
must(url, "backup", "--to", TMP + "/backup")

db.execute("DELETE FROM t"), db.close()
must(url, "retention", "shop", "1s"), time.sleep(3), must(url, "gc", "shop", "--purge")
(say if CONTROL else old)(url, "backup", "--to", TMP + "/backup")
say(fresh, "recover", "--from", TMP + "/backup")
answer = rows(fresh, "shop", "SELECT count(*) FROM t", "&at=" + moment)
answer == [[500]] or say(fresh, "export", "shop", TMP + "/shop.db", "--at", moment)
verdict(
    answer != [[500]],
    f"shop had 500 rows at {moment}, when it was backed up with a window of 30 days. The backup now gives: {answer}",
)
