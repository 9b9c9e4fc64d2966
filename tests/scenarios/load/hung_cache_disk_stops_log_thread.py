#!/usr/bin/python3
"""While the disk under a server's cache hangs, writers that wait for each other must not stop its other databases' commits.

Control: the same hung disk and the same writers, but they take turns, so that none waits at the server.
"""

import contextlib
import random
import threading
import time

from rig import etcd
from rig.by_url import connect, pf, serve
from rig.connections import attempt, failed
from rig.network import own_network
from rig.processes import sh
from rig.script import CONTROL, TMP, in_thread, need, verdict, wait_for
from rig.stores import disk_at, small_s3

own_network()
disk = disk_at(TMP + "/owner", "4G")
(_, packs), (_, commits) = small_s3(9000), etcd.etcd_at(2379)
options = "--etcd", commits, "--packs", packs
servers = [serve(folder, f"127.0.0.1:{7500 + n}", *options) for n, folder in enumerate(["owner/data", "second"])]
url = "pagefold://" + ",".join(it.address for it in servers)
for name in "shop", "other":
    connect(url, name).execute("CREATE TABLE t(id INTEGER PRIMARY KEY, v)")
    need(wait_for(lambda name=name: pf(url, "move", name, servers[0].address).returncode == 0), "a database did not move")
ROWS = 8000
shop = connect(url, "shop", timeout=5)
shop.execute(f"WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT {ROWS}) INSERT INTO t SELECT x, randomblob(900) FROM c")
turn, saved = threading.Lock() if CONTROL else contextlib.nullcontext(), {}


def write(name, sql, pause, turn):
    db = connect(url, name, timeout=5)
    while True:
        with turn:
            if not failed(attempt(db, sql, (random.randrange(ROWS),))):
                saved[name] = time.time()
        time.sleep(pause)


def stops():
    """Whether the other database, which has one small writer, then saves nothing for 12 s."""
    in_thread(large_commit)
    time.sleep(3)
    last = saved["other"]
    return not wait_for(lambda: saved["other"] > last, 12)


def large_commit():
    with turn:
        attempt(connect(url, "shop", timeout=5), "UPDATE t SET v = randomblob(900)")


in_thread(write, "other", "REPLACE INTO t VALUES (1, ?)", 0.05, contextlib.nullcontext())
for _ in range(8):
    in_thread(write, "shop", "UPDATE t SET v = randomblob(900) WHERE id = ?", 0.02, turn)
need(wait_for(lambda: len(saved) == 2), "the writers did not begin")
hangs, has_stopped = 0, False
while hangs < 5 and not has_stopped:
    time.sleep(0.5)
    sh(f"fsfreeze --freeze {disk}")
    try:
        hangs, has_stopped, status = hangs + 1, stops(), pf(url, "status").returncode
    finally:
        sh(f"fsfreeze --unfreeze {disk}")
outcome = "saved nothing for 12 s" if has_stopped else "went on"
verdict(has_stopped, f"in hang {hangs}, another database {outcome}, and status gave {status}")
