#!/usr/bin/python3
"""In a cluster with no secret, the funnel on a supervisor's port served any caller. A firewall that opened that port for
`pagefold status` thereby opened etcd.

Promise: only the cluster's machines need to reach etcd, and nobody else does through a supervisor.

Control: nobody calls from elsewhere.
"""

import contextlib
import socket

from rig.network import own_network
from rig.processes import sh
from rig.programs import start
from rig.script import CONTROL, TMP, need, verdict, wait_for

STRANGER, SUPERVISOR = "10.9.0.9", ("127.0.0.1", 7436)


def is_greeted(source):
    """Whether the supervisor answers the preface of HTTP/2."""
    with contextlib.suppress(OSError), socket.create_connection(SUPERVISOR, 30, (source, 0)) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        return bool(link.recv(1))


own_network()
sh(f"ip address add {STRANGER}/32 dev lo")
start("cluster", "up", "--port", "7433", "--data", TMP + "/cluster", "--packs", TMP + "/packs")
need(wait_for(lambda: is_greeted("127.0.0.1"), 60), "the funnel does not serve its own machine")
shown = not CONTROL and is_greeted(STRANGER)
verdict(shown, f"the funnel {'serves' if shown else 'does not serve'} a caller from elsewhere")
