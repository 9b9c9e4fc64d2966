#!/usr/bin/python3
"""One tenant writes 50 KB at a time to 24 databases, as fast as it can. A neighbour on the same server,
which commits now and then, was several times slower.

Cause: only commits of over 64 KB took turns across a tenant's databases.

Control: the first tenant only holds its databases open.
"""

import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

from rig.etcd import etcd_at as etcd
from rig.processes import children
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import BIN, TMP, verdict
from rig.stores import connect

FLOOD = """
import sqlite3, sys, time
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
db = sqlite3.connect(f'file:acme/{sys.argv[2]}?vfs=pagefold', uri=True, isolation_level=None, timeout=60)
db.execute('CREATE TABLE t(a)'), print(flush=True)
while True: time.sleep(1) if 'control' in sys.argv else db.execute('REPLACE INTO t(rowid, a) VALUES (1, randomblob(50000))')
"""
Path(TMP, "keys").write_text(pf("token", "keygen", TMP + "/key").stdout)
serve(7701, "--etcd", etcd(7710)[1], "--packs", TMP + "/packs", "--token-keys", TMP + "/keys")


def token(scope):
    return pf("token", "--key", TMP + "/key", "--database", scope + "/*", "--access", "write", "--expires", "1h").stdout.strip()


def median_commit():
    times = []
    for _ in range(100):
        began = time.monotonic()
        db.execute("REPLACE INTO t(rowid, a) VALUES (1, random())")
        times.append(time.monotonic() - began), time.sleep(0.02)
    return 1000 * statistics.median(times)


os.environ["PAGEFOLD_TOKEN"] = token("quiet")
db = connect("quiet/shop", timeout=60)
db.execute("CREATE TABLE t(a)")
alone, environment = median_commit(), dict(os.environ, PAGEFOLD_TOKEN=token("acme"))
for number in range(24):
    words = [sys.executable, "-c", FLOOD, BIN, f"shop{number}", *sys.argv[2:]]
    children.append(subprocess.Popen(words, env=environment, stdout=subprocess.PIPE))
    children[-1].stdout.readline()
time.sleep(3)
beside = median_commit()
verdict(beside > 4 * alone, f"the neighbour's commits take {alone:.1f} ms alone, and {beside:.1f} ms beside the other tenant")
