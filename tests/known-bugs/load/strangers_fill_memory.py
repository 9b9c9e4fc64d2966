#!/usr/bin/python3
"""Callers with no token make a gateway take far more than its `--memory`: 400 KB for each socket whose header never ends.

Cause: the listener (web/src/listener.rs) has hyper's defaults: a buffer of 408 KB for each request's head, and no limit on its
time. The gateway's own limits begin only with the body.

Control: the same sockets send a short header that never ends.
"""

import socket
import time

from rig.callers import allow_many_sockets, outcome
from rig.gateway import gateway, make_keys
from rig.programs import serve
from rig.script import CONTROL, verdict
from rig.usage import peak_memory

allow_many_sockets()
keys = make_keys()
serve(*keys)
ours = gateway(*keys, "--memory", "64MiB", "--request-time", "2s")
sockets = [socket.create_connection(("127.0.0.1", ours.port)) for _ in range(2000)]
for it in sockets:
    outcome(
        it.sendall, b"POST /db/shop/v2/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\nCookie: " + b"a" * (100 if CONTROL else 400_000)
    )
time.sleep(10)
still_open = sum(isinstance(outcome(it.recv, 1, socket.MSG_DONTWAIT), BlockingIOError) for it in sockets)
verdict(
    peak_memory(ours) > 300,
    f"with --memory 64MiB the gateway took {peak_memory(ours)} MiB for callers with no token, and {still_open} of their "
    "sockets are open after 10 s",
)
