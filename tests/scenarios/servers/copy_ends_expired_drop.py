#!/usr/bin/python3
"""A copy of etcd on new disks drops a database, and runs `drop --forever` after its window.
That must delete no pack, since the database is live in the original.

See journal/bugs/copy-ends-expired-drop.md. Control: the copy runs only the plain drop.
"""

import glob
import os
import shutil
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.etcd import etcd, until_healthy
from rig.processes import kill, stop
from rig.script import CONTROL, TMP, need, verdict, wait_for

store = until_healthy(etcd("etcd"))
shared = "--etcd", store.url, "--packs", TMP + "/packs"
server = serve("first", "127.0.0.1:0", *shared)
write(server.url, "shop", "CREATE TABLE t AS SELECT randomblob(200000) AS a")
must(server.url, "retention", "shop", "2s")
must(server.url, "gc", "shop")
stop(server)
kill(store)
packs = glob.glob(TMP + "/packs/*/*/*.pack")
shutil.copytree(TMP + "/etcd", TMP + "/original")

store = until_healthy(etcd("etcd", store))
copy = serve("copy", "127.0.0.1:0", *shared)
need(wait_for(lambda: "new disks" in must(copy.url, "status"), 20), "it does not take itself for a copy")
must(copy.url, "drop", "shop")
time.sleep(14)
if not CONTROL:
    say(copy.url, "drop", "shop", "--forever", "--yes")
deleted = [it for it in packs if not os.path.exists(it)]
stop(copy)
kill(store)

shutil.rmtree(TMP + "/etcd")
shutil.move(TMP + "/original", TMP + "/etcd")
until_healthy(etcd("etcd", store))
url = serve("first", server.address, *shared).url
say(url, "recover", "--yes")
say(url, "undrop", "shop")
found = elsewhere(url, "shop", "SELECT length(a) FROM t")
verdict(bool(deleted), f"the copy has deleted {len(deleted)} of {len(packs)} packs, and the original reads {found}")
