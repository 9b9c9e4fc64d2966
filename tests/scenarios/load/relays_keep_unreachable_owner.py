#!/usr/bin/python3
"""A server that no application can reach must give its databases up, though one of them has idle relays.

Control: the same cut, with no relays.
"""

import subprocess
import sys
import threading
import time

from rig.relays import HUB, await_relays, must, roles, start_cluster
from rig.script import BIN, CONTROL, give_up, verdict
from rig.stores import connect

OPEN = """
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
try:
    db = sqlite3.connect('file:%s?vfs=pagefold' % sys.argv[2], uri=True, timeout=5, isolation_level=None)
    db.execute('INSERT INTO t VALUES (1)')
except sqlite3.Error as error:
    sys.exit(str(error))
"""
RELAYS, LIMIT = 0 if CONTROL else 2, 25
servers = start_cluster(4, "--relays", RELAYS)
shop, blog = connect("shop", timeout=30), connect("blog", timeout=30)
for db in (shop, blog):
    db.execute("CREATE TABLE t(x)")
owner, relays = await_relays(servers, "shop", RELAYS, lambda: shop.execute("SELECT count(*) FROM t").fetchall())
must("move", "blog", owner.address)
must("move", "blog", "--auto")
blog.execute("INSERT INTO t VALUES (0)")
time.sleep(3)
if [roles(servers, name)[0] for name in ("shop", "blog")] != [owner, owner]:
    give_up("the databases are not on one server")

owner.ignore(HUB)
began, served, errors = time.monotonic(), {}, []


def keep_trying(name):
    while name not in served and time.monotonic() < began + LIMIT:
        done = subprocess.run([sys.executable, "-c", OPEN, BIN, name], capture_output=True, text=True)
        errors.append(done.stderr.strip()) if done.returncode else served.update({name: round(time.monotonic() - began, 1)})


threads = [threading.Thread(target=keep_trying, args=[name]) for name in ("shop", "blog")]
for it in threads:
    it.start()
for it in threads:
    it.join()
print("seconds until the first commit:", served, "; errors:", len(errors), set(errors))
verdict(
    len(served) < 2,
    f"with {RELAYS} relays, {len(served)} of 2 databases took a write within {LIMIT} s after all applications were cut off "
    "from their server",
)
