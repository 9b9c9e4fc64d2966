#!/usr/bin/python3
"""Every purge fails once a server has come back with the same disk and address under another path, though all servers answer.

The host's name is in the same hash, and that changes whenever a container is made again.

Cause: `place_of_cache` (server/src/admin/caches.rs) keeps nothing in the folder, so its earlier record counts as another disk's.

Control: the folder keeps its path.
"""

import os
import time

from rig.by_url import say, serve, write
from rig.processes import stop
from rig.script import CONTROL, TMP, verdict

server = serve("old", "127.0.0.1:0", "--disk-cache", "1GB")
write(server.url, "shop", "CREATE TABLE t(v)")
time.sleep(3)
stop(server)
CONTROL or os.rename(TMP + "/old", TMP + "/new")
server = serve("old" if CONTROL else "new", server.address, "--disk-cache", "1GB")
write(server.url, "shop", "INSERT INTO t VALUES (1)")
time.sleep(3)
done = say(server.url, "gc", "shop", "--purge")
verdict("did not answer" in done.stderr, f"the purge ends with {done.returncode}")
