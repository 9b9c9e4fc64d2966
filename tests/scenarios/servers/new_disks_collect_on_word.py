#!/usr/bin/python3
"""A cluster that starts again on new disks alone frees no history, since it may be a copy. `status` must say so and not fail, a
purge must fail, and one word must end that. Control: it starts on its own disk, and a purge needs no word.
"""

import os
import time
from pathlib import Path

from rig.by_url import must, say, serve, write
from rig.etcd import etcd, until_healthy
from rig.processes import stop
from rig.script import CONTROL, TMP, verdict, wait_for

shared = "--etcd", until_healthy(etcd("etcd")).url, "--packs", TMP + "/packs"
server, secret = serve("first", "127.0.0.1:0", *shared), os.urandom(40)
write(server.url, "shop", f"CREATE TABLE t AS SELECT x'{secret.hex()}' AS a, randomblob(100000)")
must(server.url, "retention", "shop", "1s")
must(server.url, "gc", "shop")
stop(server)
url = serve("first" if CONTROL else "second", server.address, *shared).url
write(url, "shop", "PRAGMA secure_delete=ON", "DELETE FROM t", "VACUUM")
time.sleep(3)
if not CONTROL:
    if not wait_for(lambda: "new disks" in must(url, "status"), 20):
        verdict(True, "`status` does not say why no history is freed")
    if "--forget-stopped-servers" not in say(url, "gc", "shop", "--purge").stderr:
        verdict(True, "the purge does not ask for the word")
must(url, "gc", "shop", "--purge", *["--forget-stopped-servers"] * (not CONTROL))
left = [it for it in Path(TMP, "packs").rglob("*.pack") if secret in it.read_bytes()]
verdict(bool(left) or "new disks" in must(url, "status"), f"after the word the row is in {left}")
