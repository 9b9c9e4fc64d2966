#!/usr/bin/python3
"""A large transaction whose application is thinking loses its table at a new token, at two moves in a row, or at SIGTERM.

Promises D14, D71 and D113. Each time another process is waiting to write that table, and must come second. Once the holder
rolls back instead, and the waiter must then get its turn.

Cause: the lock of a table belonged to one link to one owner, and only the application's own calls renewed it.
"""

import os
import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf, serve
from rig.connections import why
from rig.failover import move, start_etcd
from rig.processes import stop
from rig.programs import free_address
from rig.script import TMP, give_up, verdict

open(TMP + "/keys", "w").write(pf("", "token", "keygen", TMP + "/key").stdout)


def renew():
    open(TMP + "/new", "w").write(pf("", "token", "--key", TMP + "/key", "--database", "*", "--access", "admin").stdout)
    os.rename(TMP + "/new", TMP + "/token")


def follow_new_token():
    renew(), time.sleep(1.2), connect(url, "shop").execute("SELECT 1 FROM t LIMIT 1").fetchall()


renew()
os.environ["PAGEFOLD_TOKEN_FILE"] = TMP + "/token"
options = "--etcd", "http://" + start_etcd()[0], "--packs", TMP + "/packs", "--token-keys", TMP + "/keys"
servers = [serve(name, free_address(), *options) for name in "ab"]
url = "pagefold://" + ",".join(server.address for server in servers)
db = connect(url, "shop", timeout=30)
db.executescript(
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n, pad);"
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 3000) INSERT INTO t SELECT i, 1, zeroblob(1500) FROM s"
)
time.sleep(3), move(url, "shop", servers[0])
cases = [
    ("a new token", follow_new_token, "COMMIT"),
    ("two moves", lambda: (move(url, "shop", servers[1]), move(url, "shop", servers[0])), "COMMIT"),
    ("a move", lambda: move(url, "shop", servers[1]), "ROLLBACK"),
    ("SIGTERM", lambda: stop(servers[1]), "COMMIT"),
]
expected, waits = 1, []
for name, trigger, end in cases:
    db.execute("BEGIN IMMEDIATE"), db.execute("UPDATE t SET n = n + 1")
    write = "PRAGMA busy_timeout = 60000", "UPDATE t SET n = n * 2 WHERE id = 1"
    waiter = threading.Thread(target=lambda write=write: waits.append(elsewhere(url, "shop", *write)))
    waiter.start(), time.sleep(1), trigger(), time.sleep(4)
    try:
        db.execute(end)
    except sqlite3.OperationalError:
        verdict(True, f"after {name} the large transaction got: {why(db)}")
    waiter.join()
    if waits[-1] != []:
        give_up(f"after {name} the waiter got: {waits[-1]}")
    expected = (expected + (end == "COMMIT")) * 2
found = db.execute("SELECT n FROM t WHERE id = 1").fetchone()[0]
verdict(found != expected, f"the row has {found}, and should have {expected}")
