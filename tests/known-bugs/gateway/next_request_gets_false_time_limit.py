#!/usr/bin/python3
"""After a commit that has outlasted its request's time and succeeded, the stream's next request gets TIME_LIMIT at once.

Cause: the alarm marks the connection as starving, which is never taken back (gateway/src/alarm.rs), and nothing ends or renews
a stream whose statement then succeeds.

Control: the server is paused for 1 s, and not for 4.
"""

import signal
import threading
import time

from rig.callers import Caller, outcome
from rig.gateway import Refused, gateway
from rig.programs import serve
from rig.script import CONTROL, verdict

server = serve()
db = Caller(gateway("--request-time", "2s"), "shop")
db.run("CREATE TABLE t(x)")
db.run("BEGIN")
db.run("INSERT INTO t VALUES (1)")
server.send_signal(signal.SIGSTOP)
threading.Timer(1 if CONTROL else 4, server.send_signal, [signal.SIGCONT]).start()
db.run("COMMIT")
time.sleep(1)
errors = [it.code for _ in range(3) if isinstance(it := outcome(db.run, "SELECT * FROM t"), Refused)]
verdict("TIME_LIMIT" in errors, f"after a commit that succeeded, {len(errors)} of 3 quick queries failed: {errors}")
