#!/usr/bin/python3
"""--etcd lists two gateways to one healthy group, for redundancy. With ONE gateway down, a restarted server did not start.
So two gateways were worse than one. 5645dc8 goes on.

Breaks: a healthy store is served.

Cause: e038c20c, `Kinship::settle` (store/src/etcd/kinship.rs), wanted over half of the URLs.

Control: both stay up.
"""

import time

from rig.etcd import etcd_group
from rig.processes import kill as end
from rig.programs import serve_at as serve
from rig.script import BIN, CONTROL, TMP, verdict
from rig.site import put, rows, spawn, sql, within

_, urls = etcd_group(2400, 2410, 2420)
gateways = [
    spawn(
        ["etcd", "gateway", "start", "--listen-addr", (f"127.0.0.1:{port:.0f}"), "--endpoints", ",".join(urls)],
        TMP + "/gateway.log",
    )
    for port in (2500, 2510)
]
time.sleep(1)
more = ["--etcd", "http://127.0.0.1:2500,http://127.0.0.1:2510", "--packs", TMP + "/packs"]
server = serve(7433, *more)
put("shop", "first")
if not CONTROL:
    end(gateways[0])
created = within(15, lambda: sql("other", "CREATE TABLE t(a)"))
end(server)
spawn([BIN + "/pagefold", "serve", "--data", TMP + "/data", "--listen", "127.0.0.1:7433", *more], TMP + "/again.log")
found = within(25, lambda: rows("shop", 5))
verdict(
    not created or found != "first",
    "a new database: {!r}. After a restart `shop` reads {!r}. The server says: {}".format(
        created, found, open(TMP + "/again.log").read().splitlines()[-1:]
    ),
)
