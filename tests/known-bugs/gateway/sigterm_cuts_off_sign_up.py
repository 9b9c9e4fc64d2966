#!/usr/bin/python3
"""On SIGTERM a `PUT` that is under way gets no answer if it outlasts `--request-time`, though it may take ten minutes.

Here it waits 4 s for a paused server, as it would for a large template.

Cause: gateway/src/lib.rs ends the process after one `--request-time`, whatever is under way.

Control: there is no SIGTERM.
"""

import signal
import threading
import time

from rig.callers import Caller, outcome
from rig.gateway import Refused, gateway
from rig.programs import pf, serve
from rig.script import CONTROL, succeeded, verdict

server = serve()
ours = gateway("--request-time", "2s")
Caller(ours, "template").script("CREATE TABLE t(x)")
server.send_signal(signal.SIGSTOP)
threading.Timer(4, server.send_signal, [signal.SIGCONT]).start()
CONTROL or threading.Timer(0.5, ours.terminate).start()
answer = outcome(Caller(ours, "ann").http, "PUT", "", {"from": "template"})
time.sleep(4)
verdict(
    not isinstance(answer, (bytes, Refused)),
    "the sign-up got {!r}, and the databases are now {}".format(
        answer, [it.split()[0] for it in succeeded(pf("list")).splitlines()[1:]]
    ),
)
