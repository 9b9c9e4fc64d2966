#!/usr/bin/python3
"""While a stopping server waits for one database's lock, transactions of its other databases get no lock, and fail as busy.

Promise D14, and placement.md: SIGTERM of a server fails no transaction, and "other writers, and its other databases, go on
meanwhile". It excepts only the transaction that holds the lock. A server has three quiet databases, and gets SIGTERM while `a`
is locked. As it waits for that, a transaction locks `b`. From the moment at which `a` is given up, nobody gets a lock on `c`
for 5 s. A lone writer of `c` with a busy timeout of 1 s, which is what transactions.md advises, is told after 3 s that the
database has not served.

Cause: the second round of `retire_for_shutdown` (server/src/ownership/handover.rs:267-273) suspends the reservations of all
owners, and then waits up to 5 s for any one of them. Its refusal, "the database is moving", counts towards the 3 s after which
a client takes a database to be stuck.

Shown in 3 of 3 runs. Control: nobody locks `b`.
"""

import sqlite3
import time

from rig.by_url import connect, elsewhere
from rig.connections import why
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, verdict

servers, url = start_servers(start_etcd(), 2)
[elsewhere(url, name, "CREATE TABLE t(x)") for name in "abc"], time.sleep(3), [move(url, name, servers[0]) for name in "abc"]
a, b, c = (connect(url, name, "&writers=one", timeout=1, check_same_thread=False) for name in "abc")
[db.execute("SELECT * FROM t").fetchall() for db in (a, b, c)], time.sleep(8)
a.execute("BEGIN IMMEDIATE"), a.execute("INSERT INTO t VALUES (1)")
servers[0].terminate(), time.sleep(0.5)
if not CONTROL:
    b.execute("BEGIN IMMEDIATE"), b.execute("INSERT INTO t VALUES (1)")
time.sleep(0.5), a.execute("COMMIT"), time.sleep(0.2)
began = time.monotonic()
try:
    c.execute("BEGIN IMMEDIATE"), c.execute("INSERT INTO t VALUES (1)"), c.execute("COMMIT")
    verdict(False, (f"the only writer of c committed after {time.monotonic() - began:.1f} s"))
except sqlite3.OperationalError:
    verdict(True, f"the only writer of c failed after {time.monotonic() - began:.1f} s: {why(c)}")
