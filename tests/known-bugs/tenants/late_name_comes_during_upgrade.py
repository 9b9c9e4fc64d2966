#!/usr/bin/python3
"""While a server of the previous release runs, a name that is found missing after its `create` gave up still appears later.

Cause: `register` (server/src/naming/coming.rs) makes no note until the upgrade is complete.

Control: the stalled write never arrives.
"""

import contextlib
import json
import socket
import time

from rig import programs
from rig.by_url import pf, serve, write
from rig.etcd import etcd, until_healthy
from rig.script import CONTROL, TMP, in_thread, need, verdict, wait_for

store, listener = until_healthy(etcd("etcd")), socket.create_server(("127.0.0.1", 0))
# The first write that has all of these bytes stalls its link.
marks, held, links = [], [], []


def forward(source, sink, is_request):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_request and marks and all(it in data for it in marks):
                held.append((sink, data))
                links.append(source)
                return
            with contextlib.suppress(OSError):
                sink.sendall(data)


def accept():
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", programs.port_of(store.url)))
        in_thread(forward, near, far, True)
        in_thread(forward, far, near, False)


in_thread(accept)
with programs.using(programs.previous()):
    serve("old", "127.0.0.1:0", "--etcd", store.url, "--packs", TMP + "/packs")
url = serve("server", "127.0.0.1:0", "--etcd", f"http://127.0.0.1:{listener.getsockname()[1]}", "--packs", TMP + "/packs").url
write(url, "parent", "CREATE TABLE t(x)")
CHANGES = [
    ("create made", "made", [b"name/made", b"count/"]),
]


def look(name):
    """Nothing, if the server can't say yet."""
    done = pf(url, "info", name, "--json")
    return json.loads(done.stdout)["secure_delete"] if done.returncode == 0 else "no database named" in done.stderr and "missing"


for words, name, stalling in CHANGES:
    need(wait_for(lambda: look("parent"), 60), "the server does not serve")
    marks.extend(stalling)
    done = programs.pf(*words.split(), PAGEFOLD_URL=url, PAGEFOLD_TIMEOUT="2")
    marks.clear()
    need(held and done.returncode, f"the write was not held: {done}")
    while links:
        with contextlib.suppress(OSError):
            links.pop().shutdown(socket.SHUT_RDWR)
    found = wait_for(lambda: look(name), 60)  # noqa: B023
    for sink, data in [] if CONTROL else held:
        sink.sendall(data)
    held.clear()
    time.sleep(1)
    # This writes the manifest.
    wait_for(lambda: pf(url, "retention", "parent", "20d").returncode == 0, 60)
    if (later := wait_for(lambda: look(name), 60)) != found:  # noqa: B023
        verdict(True, f"`{words}` gave up, and what was found as {found} is now {later}")
verdict(False, "nothing came late")
