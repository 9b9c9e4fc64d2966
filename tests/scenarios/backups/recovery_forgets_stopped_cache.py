#!/usr/bin/python3
"""After a recovery, a purge succeeds with the row in the disk cache of a server that has been stopped since before it.

Promise: docs/history.md, of "a server that is stopped or did not answer; the purge names it, and fails".

Cause: the record of each cache (server/src/admin/caches.rs) is only in the commit store. A record is lost in the same way if two
servers have one host name and one path of --data, as containers on a host's network do, since that pair is its key.

Control: etcd is not lost.
"""

import os
import pathlib
import time

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, give_up, verdict

# Random bytes are stored as they are, so no block has to be decompressed.
SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]
INSERT = f"INSERT INTO t VALUES (x'{SECRET.hex()}')"


def traces(folder):
    files = [it for it in pathlib.Path(TMP, folder).rglob("*") if it.is_file()]
    return [str(it.relative_to(TMP)) for it in files if any(map(it.read_bytes().__contains__, PIECES))]


group = etcd("etcd")
STORES = "--etcd", group.url, "--packs", TMP + "/packs", "--disk-cache", "1GB"
first, second = (serve(it, "127.0.0.1:0", *STORES) for it in ("first", "second"))
url = first.url
write(url, "shop", "CREATE TABLE t(v)")
time.sleep(3)
must(url, "set", "shop", "secure_delete", "on")
must(url, "move", "shop", second.address)
write(url, "shop", INSERT)
must(url, "gc", "shop")
time.sleep(1)
must(url, "move", "shop", first.address)
stop(second)
if not traces("second/cache"):
    give_up("the cache does not have the row")
if not CONTROL:
    kill_tree(first), kill_tree(group), etcd("new", group)
    serve("first", first.address, *STORES)
    must(url, "recover", "--yes")
    must(url, "recover", "--release", "--yes")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
status, left = say(url, "gc", "shop", "--purge").returncode, traces("second/cache")
verdict(status == 0 and bool(left), f"the purge ends with {status}, and the row is in {left}")
