#!/usr/bin/python3
"""While the first etcd group is down, opens of names that don't exist hold up the same tenant's opens in a group that is up.

Promise: while the first group is down, databases in the others open and work.

Cause: a name that has no signpost is looked up in the first group, but keeps one of the 64 places in the line of the group that
it picks (`find`, server/src/naming/names.rs; server/src/access/chores.rs).

Control: nobody opens a missing name.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig.by_url import elsewhere, must, serve, write
from rig.etcd import etcd
from rig.processes import children
from rig.script import BIN, CONTROL, TMP, give_up, verdict

FLOOD = """
import sqlite3, sys, threading
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
def keep_opening(name):
    while True:
        try: sqlite3.connect(f'file:acme/{name}?vfs=pagefold&mode=ro', uri=True)
        except sqlite3.Error: pass
for n in range(8): threading.Thread(target=keep_opening, args=[f'missing{sys.argv[2]}x{n}']).start()
print(flush=True)
"""
first, second = etcd("etcd0"), etcd("etcd1")
STORES = "--etcd", first.url, "--etcd", second.url, "--packs", TMP + "/packs", "--token-keys", TMP + "/keys"
Path(TMP, "keys").write_text(must("", "token", "keygen", TMP + "/key"))
GRANT = "--database", "acme/*", "--access", "admin", "--expires", "1h"
os.environ["PAGEFOLD_TOKEN"] = must("", "token", "--key", TMP + "/key", *GRANT).strip()
url = serve("server", "127.0.0.1:0", *STORES).url
for number in range(30):
    write(url, f"acme/shop{number}", "CREATE TABLE t AS SELECT 7")
before, during, *_ = (line.split()[0] for line in must(url, "list").splitlines() if line.split()[-1] == "1")
first.send_signal(signal.SIGSTOP)
os.environ.update(PAGEFOLD_URL=url)
if (found := elsewhere(url, before, "SELECT * FROM t")) != [[7]]:
    give_up(f"before the flood it gives {found!r}")
flood = [
    subprocess.Popen([sys.executable, "-c", FLOOD, BIN, str(n)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    for n in range(0 if CONTROL else 80)
]
children.extend(flood), [process.stdout.readline() for process in flood], time.sleep(5)
began = time.monotonic()
found = elsewhere(url, during, "SELECT * FROM t")
took = time.monotonic() - began
verdict(found != [[7]] or took > 4, f"after {took:.1f} s, a database of the second group gives {found!r}")
