#!/usr/bin/python3
"""A purge succeeds with the row in a stopped server's disk cache, if another server has taken over its address.

Promise: docs/history.md, of "a server that is stopped or did not answer; the purge names it, and fails". A spare with another
folder stands in at the same address, as when a machine or its disk is swapped. Nobody has used --forget-stopped-servers.

Cause: each cache is recorded by its place, but `servers_with_copies` (server/src/admin/caches.rs) keeps only the addresses, and
whoever answers at one speaks for all the caches that were there.

Control: the spare has an address of its own.
"""

import os
import pathlib
import time

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

# Random bytes are stored as they are, so no block has to be decompressed.
SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]
INSERT = f"INSERT INTO t VALUES (x'{SECRET.hex()}')"


def traces(folder):
    files = [it for it in pathlib.Path(TMP, folder).rglob("*") if it.is_file()]
    return [str(it.relative_to(TMP)) for it in files if any(map(it.read_bytes().__contains__, PIECES))]


STORES = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs", "--disk-cache", "1GB"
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
serve("spare", "127.0.0.1:0" if CONTROL else second.address, *STORES)
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
status, left = say(url, "gc", "shop", "--purge").returncode, traces("second/cache")
verdict(status == 0 and bool(left), f"the purge ends with {status}, and the row is in {left}")
