"""A purge succeeds with the row in a stopped server's cache, if a spare takes that one's address between the purge's list of
servers and its calls. Promise: erasure.md ("a server that is stopped ... the purge names it, and fails"). Cause: only the list
told the two apart (server/src/admin/caches.rs). Control: no spare starts.
"""

import contextlib
import os
import pathlib
import socket
import threading
import time

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, give_up, verdict

SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]
STORES = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs", "--disk-cache", "1GB"
gate, behind, spares = socket.create_server(("127.0.0.1", 0)), free_address(), []
address = f"127.0.0.1:{gate.getsockname()[1]}"


def traces():
    files = [it for it in pathlib.Path(TMP, "second/cache").rglob("*") if it.is_file()]
    return [it.name for it in files if any(map(it.read_bytes().__contains__, PIECES))]


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay():
    while True:
        near, _ = gate.accept()
        if spares:
            serve(spares.pop(), behind, "--advertise", address, *STORES)
        try:
            far = socket.create_connection(behind.split(":"))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
first, second = serve("first", "127.0.0.1:0", *STORES), serve("second", behind, "--advertise", address, *STORES)
url = first.url
write(url, "shop", "CREATE TABLE t(v)")
time.sleep(3)
must(url, "set", "shop", "secure_delete", "on")
must(url, "move", "shop", address)
write(url, "shop", f"INSERT INTO t VALUES (x'{SECRET.hex()}')")
must(url, "gc", "shop")
must(url, "move", "shop", first.address)
stop(second)
traces() or give_up("the cache does not have the row")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
must(url, "gc", "shop")
spares += [] if CONTROL else ["spare"]
status, left = say(url, "gc", "shop", "--purge").returncode, traces()
verdict(status == 0 and bool(left), f"the purge ends with {status}, and the row is in {left}")
