#!/usr/bin/python3
"""For an hour after a server has died, `gc --purge --forget-stopped-servers` fails, and advises adding that very option.

Promise: docs/history.md, "If it is gone for good, wipe its disk, and purge once with `--forget-stopped-servers`". Only the
option's help has a word on the hour.

Cause: a dead server stays a member. `forget_stopped_servers` (server/src/admin/caches.rs) passes over members, and each purge
asks them.

Control: the server is stopped by SIGTERM.
"""

import shutil
import time

from rig.by_url import say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, verdict

STORES = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs", "--disk-cache", "1GB"
first, second = (serve(it, "127.0.0.1:0", *STORES) for it in ("first", "second"))
url = first.url
write(url, "shop", "CREATE TABLE t(v)")
time.sleep(3)
stop(second) if CONTROL else kill_tree(second)
shutil.rmtree(TMP + "/second")
time.sleep(20)
done = say(url, "gc", "shop", "--purge", "--forget-stopped-servers")
verdict("add --forget-stopped-servers" in done.stderr, f"the purge ends with {done.returncode}")
