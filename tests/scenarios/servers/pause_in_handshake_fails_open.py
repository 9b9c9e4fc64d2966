#!/usr/bin/python3
"""A new process fails to open its database if its only server is paused for 13 s in the TLS handshake, well within the timeout.

Promise: a pause costs only time, and an open waits for `PAGEFOLD_TIMEOUT`.

Cause: a handshake is begun again after 8 s. That counted as a failure to connect, after which a process that has never reached a
server has only 2 s, even if its next connection is accepted (`note_contact`, client/src/net/network.rs).

Control: the pause is 5 s.
"""

import os
import signal
import subprocess
import threading

from rig.by_url import elsewhere, serve
from rig.script import CONTROL, TMP, verdict

KEY, CERTIFICATE = TMP + "/key.pem", TMP + "/cert.pem"
subprocess.run(
    "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -addext subjectAltName=IP:127.0.0.1".split()
    + ["-keyout", KEY, "-out", CERTIFICATE],
    check=True,
    capture_output=True,
)
server = serve("data", "127.0.0.1:0", "--tls-cert", CERTIFICATE, "--tls-key", KEY)
os.environ.update(PAGEFOLD_CA=CERTIFICATE, PAGEFOLD_TIMEOUT="60")
server.send_signal(signal.SIGSTOP)
threading.Timer(5 if CONTROL else 13, server.send_signal, [signal.SIGCONT]).start()
found = elsewhere(server.url, "shop", "SELECT count(*) FROM sqlite_schema")
verdict(found != [[0]], f"the open gives {found!r}")
