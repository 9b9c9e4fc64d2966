#!/usr/bin/python3
"""A purge succeeds with the row in a stopped server's cache, if that server was paused during an earlier, unrelated
`--forget-stopped-servers`. It had come back, and has served the row only since.

Promise: docs/history.md, of "a server that is stopped or did not answer ... the purge names it, and fails".

Cause: `forget_silent_members` (server/src/admin/caches.rs) forgets any server that is silent for 10 s, and names none. That one
is a member again at its next report, but `keep_cache_noted` puts its cache on record only every 600 s.

Control: it is not paused.
"""

import os
import pathlib
import signal
import time

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

# Random bytes are stored as they are, so no block has to be decompressed.
SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]


def traces():
    files = [it for it in pathlib.Path(TMP, "second/cache").rglob("*") if it.is_file()]
    return [str(it.relative_to(TMP)) for it in files if any(map(it.read_bytes().__contains__, PIECES))]


STORES = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs", "--disk-cache", "1GB"
first, second = (serve(it, "127.0.0.1:0", *STORES) for it in ("first", "second"))
url = first.url
write(url, "other", "CREATE TABLE t(v)")
time.sleep(3)
must(url, "move", "other", first.address)
CONTROL or second.send_signal(signal.SIGSTOP)
say(url, "gc", "other", "--purge", "--forget-stopped-servers")
second.send_signal(signal.SIGCONT)
time.sleep(10)
write(url, "shop", "CREATE TABLE t(v)")
must(url, "set", "shop", "secure_delete", "on")
must(url, "move", "shop", second.address)
write(url, "shop", f"INSERT INTO t VALUES (x'{SECRET.hex()}')")
must(url, "gc", "shop")
time.sleep(1)
stop(second)
traces() or give_up("the cache does not have the row")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
status, left = say(url, "gc", "shop", "--purge").returncode, traces()
verdict(status == 0 and bool(left), f"the purge ends with {status}, and the row is in {left}")
