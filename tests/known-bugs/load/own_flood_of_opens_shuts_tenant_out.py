#!/usr/bin/python3
"""A tenant's processes open thousands of new databases at once, and are killed. For seconds after that, the tenant can't open a
database that it has had all along.

Cause: a tenant's creations are made one at a time, and each waits for that in one of the 64 places of the line for all of its
opens (server/src/access/chores.rs). One whose client has gone is carried out all the same.

Control: a token of another tenant opens its own database.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import rig.stores  # noqa: F401
from rig.etcd import etcd_at as etcd
from rig.processes import children
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import BIN, TMP, need, verdict

FLOOD = """
import sqlite3, sys, threading
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
def create(name):
    sqlite3.connect(f'file:acme/{name}?vfs=pagefold', uri=True).execute('SELECT * FROM sqlite_schema')
print(flush=True), input()
for n in range(250): threading.Thread(target=create, args=[f'new{sys.argv[2]}x{n}']).start()
print(flush=True)
"""
Path(TMP, "keys").write_text(pf("token", "keygen", TMP + "/key").stdout)
serve(7701, "--etcd", etcd(7710)[1], "--packs", TMP + "/packs", "--token-keys", TMP + "/keys")


def token(scope):
    return pf("token", "--key", TMP + "/key", "--database", scope + "/*", "--access", "admin", "--expires", "1h").stdout.strip()


scope = "other" if "control" in sys.argv[2:] else "acme"
need(pf("create", scope + "/shop", PAGEFOLD_TOKEN=token(scope)).returncode == 0, "it could not be created")
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
environment = dict(os.environ, PAGEFOLD_TOKEN=token("acme"))
flood = [subprocess.Popen([sys.executable, "-c", FLOOD, BIN, str(n)], env=environment, **pipes) for n in range(8)]
children.extend(flood), [process.stdout.readline() for process in flood]
[print(file=process.stdin, flush=True) for process in flood], [process.stdout.readline() for process in flood]
time.sleep(1), [process.kill() for process in flood]
own, began = token(scope), time.monotonic()
done = pf("info", scope + "/shop", PAGEFOLD_TOKEN=own)
took = time.monotonic() - began
verdict(done.returncode or took > 3, f"after the flood, an open ends in {took:.1f} s with {done.stderr.strip() or 'success'}")
