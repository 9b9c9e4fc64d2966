#!/usr/bin/python3
"""On SIGTERM a `PUT` that is under way gets no answer if it outlasts `--request-time`, though it may take ten minutes.

Here it waits for a paused server, as it would for a large template.

Cause: gateway/src/lib.rs ends the process after one `--request-time`, whatever is under way.

Control: there is no SIGTERM.
"""

import signal
import threading
import time

from rig.callers import Caller, outcome
from rig.gateway import Refused, gateway
from rig.programs import pf, serve
from rig.script import CONTROL, in_thread, succeeded, verdict, wait_for

server = serve()
ours = gateway("--request-time", "2s")
Caller(ours, "template").script("CREATE TABLE t(x)")
server.send_signal(signal.SIGSTOP)
in_thread(lambda: (wait_for(lambda: ours.poll() is not None, 4 if CONTROL else 10), server.send_signal(signal.SIGCONT)))
CONTROL or threading.Timer(0.5, ours.terminate).start()
answer = outcome(Caller(ours, "ann").http, "PUT", "", {"from": "template"})
time.sleep(4)
verdict(
    not isinstance(answer, (bytes, Refused)),
    "the sign-up got {!r}, and the databases are now {}".format(
        answer, [it.split()[0] for it in succeeded(pf("list")).splitlines()[1:]]
    ),
)
