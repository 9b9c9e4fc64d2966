#!/usr/bin/python3
"""With tokens, `/readyz` gives the names of tenants' databases to anybody, on a port that the chart always opens.

Two servers have the chart's options. One is stopped, and the other's `/readyz` then names the database that it has taken over.

Cause: `ready` (server/src/metrics/monitor.rs) returns the server's row of `status`. Only `metrics` asks `hides_names`.

Control: no server is stopped, so no database has moved.
"""

import json
import os
import urllib.request

from rig.by_url import must, serve, write
from rig.chart import chart_secrets
from rig.etcd import etcd_at
from rig.gateway import token
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

options = chart_secrets()
commits, NAME = etcd_at(2379)[0], "tenants/smith-divorce-lawyers"
servers = [
    serve(
        f"server-{number}",
        f"127.0.0.{number}:7433",
        "--metrics=+2000",
        "--packs",
        TMP + "/packs",
        "--etcd",
        commits.url,
        *options,
    )
    for number in (2, 3)
]
url = "pagefolds://127.0.0.2:7433,127.0.0.3:7433"
os.environ["PAGEFOLD_TOKEN"] = token("*", "admin")
write(url, NAME, "CREATE TABLE t(x)")
owner, other = sorted(servers, key=lambda it: it.address != json.loads(must(url, "info", NAME, "--json"))["owner"])
CONTROL or stop(owner)
write(url, NAME, "INSERT INTO t VALUES (1)")


def get(path):
    return urllib.request.urlopen("http://{}:9433/{}".format(other.address.split(":")[0], path)).read().decode()


NAME in get("metrics") and give_up("the metrics have the name too")
wait_for(lambda: NAME in get("readyz"), 8)
verdict(NAME in get("readyz"), "with no token, /readyz says: " + get("readyz").strip())
