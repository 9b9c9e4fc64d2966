#!/usr/bin/python3
"""A server keeps running while its Ceph is lost and founded anew, and its packs come back from a backup. From then on, a read
waits for a second about every 11 s, until the server is restarted. It needs Ceph.

Cause: a server connects to librados once, and keeps trying that link before it asks the gateway (store/src/rados.rs).

Control: the server is restarted.
"""

import json
import os
import sys

from rig.processes import sh
from rig.script import BIN, TMP, verdict
from rig.site import app, must, need, pf, spawn, sql

sh("ip link set lo up")
ROWS = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < 4000) SELECT randomblob(3000) AS a FROM q"
READER = """
import random, time
db, times, end = connect('shop'), [], time.monotonic() + 45
while (began := time.monotonic()) < end:
    db.execute('SELECT a FROM t WHERE rowid = ?', [random.randrange(4000)]).fetchall()
    times.append(time.monotonic() - began), time.sleep(0.02)
print([sum(it > 0.9 for it in times), len(times)])
"""
CEPH, BACKUP = TMP + "/ceph", TMP + "/backup"


def found_ceph():
    """A cluster that is there only for its Ceph. Returns its supervisor, and what that tells its server of the pack store."""
    supervisor = spawn([BIN + "/pagefold", "cluster", "up", "--servers", 1, "--data", CEPH, "--port", 7700], TMP + "/ceph.log")
    need(240, lambda: pf("status", "--supervisor", "127.0.0.1:7701").returncode == 0, "Ceph")
    server = next(it["pid"] for it in json.load(open(CEPH + "/nodes.json")) if it["role"] == "server")
    settings = dict(it.split("=", 1) for it in open(f"/proc/{server}/environ").read().split("\0") if it)
    return supervisor, settings["PAGEFOLD_PACKS"].replace("s3://packs?", "s3://packs/own?")


def serve():
    words = ["serve", "--data", TMP + "/own", "--listen", "127.0.0.1:7433", "--packs", packs, "--cache", "1MB", "--disk-cache", 0]
    server = spawn([BIN + "/pagefold", *words], TMP + "/server.log")
    need(60, lambda: pf("list").returncode == 0, "the server")
    return server


def slow_reads():
    """How many reads of one row in 45 s took over 0.9 s, and how many there were."""
    done = app(READER, 90, PAGEFOLD_CACHE="0B")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


os.environ["PAGEFOLD_URL"] = "pagefold://127.0.0.1:7433"
supervisor, packs = found_ceph()
server = serve()
need(60, lambda: sql("shop", "CREATE TABLE IF NOT EXISTS t AS " + ROWS), "a commit")
must("gc", "shop"), must("backup", "--to", BACKUP)
before = slow_reads()
supervisor.terminate(), supervisor.wait()
sh(f"cd {CEPH}; mv cluster.json ..; rm -r ./*; mv ../cluster.json .")
assert found_ceph()[1] == packs
need(120, lambda: pf("recover", "--from", BACKUP, "--verify", "--yes", limit=100).returncode == 0, "the recovery")
if "control" in sys.argv[2:]:
    server.terminate(), server.wait(), serve()
after = slow_reads()
verdict(after[0] >= before[0] + 3, "{} of {} reads stalled before, and {} of {} afterwards".format(*before, *after))
