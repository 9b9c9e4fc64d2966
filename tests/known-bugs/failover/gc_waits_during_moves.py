#!/usr/bin/python3
"""`gc` does not end while its database is moved every few seconds.

Cause: after each takeover, collection waits 15 s for readers to pin their snapshots again. Each move starts that wait anew.

Control: there is one move only.
"""

import os
import subprocess
import time

from rig.by_url import elsewhere, pf
from rig.failover import move, start_etcd, start_servers
from rig.processes import children
from rig.script import BIN, CONTROL, give_up, verdict

servers, url = start_servers(start_etcd(), 2)
elsewhere(url, "shop", "CREATE TABLE t AS SELECT randomblob(100000)", "DELETE FROM t"), time.sleep(3)
if pf(url, "retention", "shop", "1s").returncode:
    give_up("could not set the window")
move(url, "shop", servers[0]), move(url, "shop", servers[1])
environment = dict(os.environ, PAGEFOLD_URL=url)
gc = subprocess.Popen([BIN + "/pagefold", "gc", "shop"], env=environment, stderr=subprocess.PIPE, text=True)
children.append(gc)
moves, began = 0, time.monotonic()
while gc.poll() is None and time.monotonic() < began + 60:
    if not CONTROL:
        move(url, "shop", servers[moves % 2])
        moves += 1
    time.sleep(2)
outcome = "is still waiting" if gc.poll() is None else f"exits with {gc.returncode}: {gc.stderr.read().strip()}"
verdict(gc.poll() != 0, f"after {moves} moves in {time.monotonic() - began:.0f} s, `gc` {outcome}")
