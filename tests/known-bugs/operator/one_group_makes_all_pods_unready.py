#!/usr/bin/python3
"""While one of two etcd groups is down, every server fails `/readyz` though it commits for the other.

The chart's budget has `AlwaysAllow`, by which Kubernetes may then evict all of them at once, and a rolling update can't go on.

Cause: server/src/metrics/monitor.rs wants every group to answer, and the chart gives every server every group.

Control: both groups stay up.
"""

import os
import time
import urllib.request

from rig.chart import chart_file
from rig.connections import connect
from rig.etcd import etcd_at
from rig.packages import must
from rig.programs import pf, start
from rig.script import CONTROL, TMP, give_up, verdict

groups = [etcd_at(port)[0] for port in (2379, 2479)]
PORTS = 7433, 7434, 7435
for port in PORTS:
    start(
        "serve",
        f"--data={TMP}/data{port}",
        f"--listen=127.0.0.1:{port}",
        "--metrics=+2000",
        "--packs=" + TMP + "/packs",
        "--etcd=http://127.0.0.1:2379",
        "--etcd=http://127.0.0.1:2479",
    )
os.environ["PAGEFOLD_URL"] = "pagefold://" + ",".join(f"127.0.0.1:{it}" for it in PORTS)
for number in range(16):
    must(pf("create", f"t{number}"))
in_first = [line.split()[0] for line in must(pf("list")).splitlines()[1:] if line.split()[-1] == "0"] or give_up(
    "no database is in group 0"
)
databases = [connect(name, timeout=20) for name in in_first]
for db in databases:
    db.execute("CREATE TABLE t(a)")
CONTROL or groups[1].kill()
time.sleep(8)


def is_ready(port):
    try:
        return urllib.request.urlopen("http://127.0.0.1:%s/readyz" % (port + 2000), timeout=5).status == 200
    except OSError:
        return False


for db in databases:
    db.execute("INSERT INTO t VALUES (1)")
ready = sum(map(is_ready, PORTS))
evicts = "AlwaysAllow" in chart_file("templates/_shared.tpl")
verdict(not ready and evicts, f"{ready} of 3 servers are ready, while all {len(databases)} databases of the other group commit")
