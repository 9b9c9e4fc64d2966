#!/usr/bin/python3
"""During an upgrade, `recover --from` succeeds with a database that a server of 23cab19 can't open, and every read there is an
I/O error.

Promise D55, and docs/upgrades.md: "While any old server is left, all servers store only what it can read, so any machine can
still go back. A feature that needs more is refused." A cluster has a server of each release. It recovers shop from the backup
of a cluster that is upgraded already, with this release's command and through this release's server. Whenever the old server
gets shop, as it does when the other stops, it sets shop aside.

Cause: `adopt` does not ask whether the upgrade is complete before it stores a manifest of format 4
(server/src/recovery/mod.rs:268, history/src/checkpoint/adopt.rs:158). Showed 3 times of 3.

Control: both servers are of this release.
"""

import os
import time

import lib
from lib import BIN, CONTROL, TMP, connect, elsewhere, etcd, give_up, must, old, pf, say, serve, stop, verdict

url, STORES = serve("other").url, ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
lib.BIN = BIN if CONTROL else os.environ["OLD_BIN"]
first = serve("first", "127.0.0.1:0", *STORES)
lib.BIN = BIN
second = serve("second", "127.0.0.1:0", *STORES)
db = connect(url, "shop")
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, x)")
db.execute(
    "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 500) SELECT n, "
    "randomblob(1000) FROM c"
)
# Collection gives it a layer of the new kind. A short window stands for a database that has been in use for longer than its
# window.
for round in range(15):
    must(url, "retention", "shop", "6s")
    for n in range(40):
        db.execute("UPDATE t SET x = randomblob(1000) WHERE id % 10 = ?", [n % 10]), time.sleep(0.05)
    backup = f"{TMP}/backup{round:.0f}"
    must(url, "gc", "shop"), must(url, "retention", "shop", "30d"), must(url, "backup", "--to", backup)
    if old(second.url, "recover", "--dry-run", "--from", backup).returncode:
        break
else:
    give_up("shop got no layer of the new kind")
if say(second.url, "recover", "--from", backup).returncode:
    verdict(False, "the recovery is refused")
stop(second)
answer = elsewhere(first.url, "shop", "SELECT count(*) FROM t")
verdict(answer != [[500]], "the server that is left gives: {}. {}".format(answer, pf(first.url, "info", "shop").stderr.strip()))
