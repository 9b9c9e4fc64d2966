#!/usr/bin/python3
"""After the date has been an hour behind for some seconds, with commits, a time that has expired must be refused.

The commits that are dated too early are kept longer, which must not lengthen the window of `at=`. Control: the date stays right.
"""

import time

from rig.by_url import connect, must, rows, serve
from rig.clocks import now, wrong_clock
from rig.etcd import etcd
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

WINDOW = 10
library, set_shift = wrong_clock()
stores = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
url = "pagefold://" + ",".join(serve(f"s{n}", free_address(), *stores, LD_PRELOAD=library).address for n in range(3))
db = connect(url, "shop", timeout=30)
# With these rows, the expired versions are not worth collecting.
db.executescript(
    "CREATE TABLE t(x); CREATE TABLE ballast(x); WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s "
    "WHERE i < 8000) INSERT INTO ballast SELECT randomblob(1000) FROM s"
)
must(url, "retention", "shop", f"{WINDOW}s")


def go_on(seconds):
    for _ in range(seconds):
        db.execute("INSERT INTO t VALUES (1)"), time.sleep(1)


go_on(3)
then, began = now(), time.monotonic()
go_on(1), set_shift(0 if CONTROL else -3600), go_on(8), set_shift(0)
time.sleep(max(0, began + WINDOW + 2 - time.monotonic()))
answer = rows(url, "shop", "SELECT count(*) FROM t", "&at=" + then)
verdict(isinstance(answer, list), f"two seconds after it had expired, the time gave {answer}")
