#!/usr/bin/python3
"""A retirement into cell 0 is cancelled while that is unmounted, so its copies stay. The retired cell's store then loses a pack.
The database is still whole, since reads fall back to cell 0. A second cancel, or a server that starts, deletes that last copy.

Promise: never lose confirmed data. Cause: `delete_late_copies` (server/src/admin/retirement/late_copies.rs) takes a missing
original for one that was deleted, and does not ask whether a checkpoint still lists it. Control: the store loses nothing.
"""

import json
import os
import shutil
import time

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

cells = [f"{TMP}/cell{n}" for n in range(2)]
for cell in cells:
    os.mkdir(cell)
STORES = "--etcd", etcd("etcd0").url, "--etcd", etcd("etcd1").url, "--packs", "\n".join(cells), "--home", 1
server = serve("server", "127.0.0.1:0", *STORES)
url = server.url
for name in (f"shop{number}" for number in range(99)):
    write(url, name, "CREATE TABLE t AS SELECT randomblob(400000)")
    if (info := json.loads(must(url, "info", name, "--json")))["group"] == 1:
        break
must(url, "gc", name)
must(url, "drop", name)
must(url, "cluster", "retire-cell", 1, "--into", 0)
os.rename(cells[0], TMP + "/unmounted")
os.mkdir(cells[0])
say(url, "cluster", "retire-cell", 1, "--cancel").returncode or give_up("the cancel has reached cell 0")
shutil.rmtree(cells[0])
os.rename(TMP + "/unmounted", cells[0])
time.sleep(4)
must(url, "undrop", name)
if not CONTROL:
    shutil.rmtree(f"{cells[1]}/{info['id']}")
must(url, "verify", name)
must(url, "cluster", "retire-cell", 1, "--cancel")
stop(server)
serve("without_cache", server.address, *STORES)
time.sleep(8)
done = say(url, "verify", name)
verdict(done.returncode != 0, f"after a restart `verify` says: {(done.stderr or done.stdout).splitlines()[0]}")
