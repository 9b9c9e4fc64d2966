#!/usr/bin/python3
"""After Ctrl-C in a `drop`, `list` still shows the name, and the next `query`, `sql` or `migrate` of all tenants fails for it.

Cause: the owner only marks the database (server/src/naming/dropped.rs, `discard`). The name is freed by the command's second
request (`Admin::discard`), by the next look-up of that name, or by the orphan scan. A listing does not look at the mark.

Control: no signal is sent.
"""

import signal
import time

from rig.by_url import names, say, serve, spawn, write
from rig.script import CONTROL, TMP, verdict

url, log = serve("data").url, open(TMP + "/log")
write(url, "tenants/kept", "CREATE TABLE t(a)")
for n in range(5):
    name, seen = f"tenants/{n}", ""
    write(url, name, "CREATE TABLE t(a)")
    log.read()
    drop = spawn(url, "drop", name)
    while drop.poll() is None and 'verb="drop"' not in seen:
        seen += log.read()
    if not CONTROL:
        drop.send_signal(signal.SIGTERM)
    drop.wait(60)
    time.sleep(5)
    if name in names(url, "--dropped") and name in names(url):
        done = say(url, "query", "tenants/*", "SELECT count(*) FROM t")
        verdict(True, f"{name} is listed both as live and as dropped, and a query of all exits with {done.returncode}")
verdict(False, "no dropped database is listed as live")
