#!/usr/bin/python3
"""A transaction is open across a failover, and others have changed only another table. It is validated by pages. The pack store
takes 3.5 s for each request as it commits, and it is busy.

Promise: a fault costs only time.

Cause: the new owner has 3 s to read which pages have changed since the snapshot. After that all count as changed
(server/src/owner/older_changes.rs).

Control: the pack store stays quick.
"""

import contextlib
import socket
import sqlite3
import sys
import threading
import time

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, in_thread, need, verdict
from rig.stores import connect, small_s3, why

_, packs = small_s3(7720)
proxy, is_slow = socket.create_server(("127.0.0.1", 7721)), threading.Event()


def relay(source, target, delay):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            time.sleep(delay * is_slow.is_set()), target.sendall(data)


def accept():
    while True:
        near, far = proxy.accept()[0], socket.create_connection(("127.0.0.1", 7720))
        in_thread(relay, near, far, 3.5), in_thread(relay, far, near, 0)


time.sleep(2), in_thread(accept)
stores = "--etcd", etcd(7710)[1], "--packs", packs.replace("7720", "7721")
first = serve(7701, *stores, data=TMP + "/first")
db, other = connect("shop", timeout=60), connect("shop", timeout=60)
db.executescript("CREATE TABLE mine(a); CREATE TABLE theirs(a); INSERT INTO mine VALUES (1)")
need(pf("set", "shop", "validation", "pages").returncode == 0, "it could not be set")
writers = [
    threading.Thread(target=lambda it=it: [it.execute("INSERT INTO theirs VALUES (0)") for _ in range(100)]) for it in (db, other)
]
[thread.start() for thread in writers], [thread.join() for thread in writers]
db.execute("BEGIN"), db.execute("SELECT * FROM mine").fetchall()
for _ in range(3):
    [other.execute("INSERT INTO theirs VALUES (randomblob(4000))") for _ in range(300)]
    need((done := pf("gc", "shop")).returncode == 0, done.stderr)
db.execute("UPDATE mine SET a = a + 1")
first.kill(), first.wait()
serve(7701, *stores, data=TMP + "/second")
need(pf("info", "shop").returncode == 0, "it was not taken over")
if "control" not in sys.argv[2:]:
    is_slow.set()
try:
    db.execute("COMMIT")
    failure = None
except sqlite3.OperationalError as error:
    failure = f"{error.sqlite_errorname}: {why(db)}"
verdict(failure, f"the commit gives {failure or 'no error'}")
