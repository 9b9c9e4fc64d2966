#!/usr/bin/python3
"""With eight servers, databases must still be created while the supervisor of etcd's members is paused, and its funnel with it.

Control: seven servers, which use no funnel.
"""

import signal
import time

from rig import programs
from rig.by_url import elsewhere, pf, write
from rig.script import CONTROL, TMP, need, verdict, wait_for

words = ["cluster", "up", "--servers", 7 if CONTROL else 8, "--data", TMP + "/data", "--packs", TMP + "/packs", "--port", 7700]
cluster = programs.start(*words)
url = cluster.url
need(wait_for(lambda: pf(url, "create", "first").returncode == 0, 60), "nothing can be created")
write(url, "first", "CREATE TABLE t(x)")
time.sleep(6)
cluster.send_signal(signal.SIGSTOP)
began, made, tries = time.time(), 0, 0
while time.time() - began < 25:
    tries, asked = tries + 1, time.time()
    done = pf(url, "create", f"new{tries}")
    made += done.returncode == 0
    wrote = elsewhere(url, "first", "INSERT INTO t VALUES (1)")
    print(f"{asked - began:.0f} s: create took {time.time() - asked:.1f} s: {done.stderr.strip()!r}; write: {wrote}", flush=True)
    time.sleep(2)
cluster.send_signal(signal.SIGCONT)
need(wait_for(lambda: pf(url, "create", "last").returncode == 0, 60), "nothing can be created afterwards")
verdict(made < tries, f"{made} of {tries} creations succeeded while the supervisor was paused")
