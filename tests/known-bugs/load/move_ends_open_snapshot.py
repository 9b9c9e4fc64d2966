#!/usr/bin/python3
"""A planned move fails an open snapshot for good, if its process has also seen a later commit that has since been collected.

Cause: a process shows a new owner only the newest commit that it has seen, and pins only those that it has open. If that commit
has been collected, the owner says `Forgotten` (server/src/node/continuity.rs). The process then gives up every snapshot up to
it (client/src/net/lineage.rs), though the owner could confirm those.

Control: the commit is made by another process.
"""

import os
import sqlite3
import time

from rig.by_url import connect, must
from rig.clocks import now
from rig.failover import move, start_etcd, start_servers
from rig.script import CONTROL, TMP, give_up, verdict

os.environ["PAGEFOLD_CACHE"] = "1MB"
servers, url = start_servers(start_etcd(), 2)


def elsewhere(sql):
    open(TMP + "/step.sql", "w").write(sql)
    must(url, "sql", "shop", TMP + "/step.sql")


must(url, "create", "shop")
elsewhere("""CREATE TABLE t(n, pad); CREATE TABLE reports(x);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 8000)
    INSERT INTO t SELECT 1, randomblob(1000) FROM s;""")
move(url, "shop", servers[0])
must(url, "retention", "shop", "2s")
report = connect(url, "shop", "&at=" + now(), timeout=30)
STARTED = "INSERT INTO reports VALUES ('started');"
elsewhere(STARTED) if CONTROL else connect(url, "shop", timeout=30).execute(STARTED).connection.close()
elsewhere("UPDATE t SET n = 2, pad = randomblob(1000);")
time.sleep(18)
must(url, "gc", "shop")


def total():
    try:
        return report.execute("SELECT sum(n) FROM t").fetchone()[0]
    except sqlite3.Error as error:
        return "{} ({})".format(error.sqlite_errorname, report.execute("PRAGMA pagefold_error").fetchone()[0])


total() == 8000 or give_up(f"before the move the snapshot gives {total()}")
move(url, "shop", servers[1])
after = total()
verdict(after != 8000, f"the snapshot gave 8000 before the move, and after it {after}")
