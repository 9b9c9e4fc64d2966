#!/usr/bin/python3
"""While etcd is restarted, a COMMIT under the lock is busy after about 8 s, though PAGEFOLD_TIMEOUT is 60 s.

Promise D67 and its table in transactions.md: "a transaction under way, and its commit" waits for PAGEFOLD_TIMEOUT. etcd is down
for 11 s. A transaction with `writers=one` commits in that time, and fails, although the same commit waits and is saved if etcd
is only paused for as long. No setting makes it wait, and a program that was written for a local file does not repeat a COMMIT.

Cause: the log's writer gives up after 5 s (server/src/commit_store/log.rs:25). If the write was never sent, the owner answers
`Refusal::Unavailable` (owner/commit.rs:220), which the client takes as final (client/src/net/remote/receiving.rs:112).
`Refusal::Later` would have it try again.

Shown in 3 of 3 runs. Control: etcd is paused for the same time, and not restarted.
"""

import os
import signal
import sqlite3
import subprocess
import threading
import time

from rig.by_url import connect
from rig.connections import why
from rig.failover import start_etcd, start_servers
from rig.processes import children
from rig.script import CONTROL, verdict

etcd = start_etcd()
member = children[0]
_, url = start_servers(etcd, 1)
os.environ["PAGEFOLD_TIMEOUT"] = "60s"
db = connect(url, "shop", "&writers=one", timeout=60)
db.execute("CREATE TABLE t(x)"), db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO t VALUES (1)")
if CONTROL:
    member.send_signal(signal.SIGSTOP), threading.Timer(11, member.send_signal, [signal.SIGCONT]).start()
else:
    member.kill(), member.wait()
    threading.Timer(
        11, lambda: children.append(subprocess.Popen(member.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ).start()
time.sleep(0.2)
began = time.monotonic()
try:
    db.execute("COMMIT")
    verdict(False, (f"saved after {time.monotonic() - began:.1f} s"))
except sqlite3.OperationalError as error:
    verdict(
        True,
        f"with timeouts of 60 s, COMMIT gave {error.sqlite_errorname} after {time.monotonic() - began:.1f} s: {why(db)}",
    )
