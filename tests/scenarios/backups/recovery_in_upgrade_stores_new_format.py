#!/usr/bin/python3
"""During an upgrade, `recover --from` must not bring back a database that a server of the previous release can't open.

Promise D55. A cluster has a server of each release. It recovers shop from the backup of a cluster that is upgraded already,
through this release's server, which then stops. Control: both servers are of this release.
"""

import time

from rig.by_url import connect, elsewhere, must, pf, say, serve
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import previous, using
from rig.script import BIN, CONTROL, TMP, verdict

url, STORES = serve("other").url, ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
with using(BIN if CONTROL else previous()):
    first = serve("first", "127.0.0.1:0", *STORES)
second = serve("second", "127.0.0.1:0", *STORES)
db = connect(url, "shop")
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
db.execute(
    "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 500) SELECT n, "
    "randomblob(1000) FROM c"
)
# Collection gives it layers of each kind. A short window stands for a database that has been in use for longer than that.
for _ in range(5):
    must(url, "retention", "shop", "6s")
    for n in range(40):
        db.execute("UPDATE t SET x = randomblob(1000) WHERE id % 10 = ?", [n % 10]), time.sleep(0.05)
    must(url, "gc", "shop")
backup = TMP + "/backup"
must(url, "retention", "shop", "30d"), must(url, "backup", "--to", backup)
if say(second.url, "recover", "--from", backup).returncode:
    verdict(False, "the recovery is refused")
stop(second)
answer = elsewhere(first.url, "shop", "SELECT count(*) FROM t")
verdict(answer != [[500]], "the server that is left gives: {}. {}".format(answer, pf(first.url, "info", "shop").stderr.strip()))
