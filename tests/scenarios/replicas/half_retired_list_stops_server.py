#!/usr/bin/python3
"""A server did not start, though ALL three members of its etcd are up and listed, if --etcd also still lists three that have
been retired.

That is the list with which one moves a group to new machines with no outage. It said "etcd has no leader that can be reached;
most of its members must be up". 5645dc8 starts.

Breaks: a healthy store is served, and errors are true.

Cause: e038c20c. `Kinship::settle` and `has_most_of` (store/src/etcd/kinship.rs) wanted over half of the LISTED URLs.

Control: two retired ones are listed.
"""

from rig.etcd import etcd_group
from rig.programs import serve_at as serve
from rig.script import BIN, CONTROL, TMP, verdict
from rig.site import put, rows, spawn, within

_, urls = etcd_group(2400, 2410, 2420)


def start(urls):
    return serve(7433, "--etcd", ",".join(urls), "--packs", TMP + "/packs")


server = start(urls)
put("shop", "first")
server.terminate(), server.wait()
retired = [(f"http://127.0.0.1:{port:.0f}") for port in (2500, 2510, 2520)][CONTROL:]
spawn(
    [
        BIN + "/pagefold",
        "serve",
        "--data",
        TMP + "/data",
        "--listen",
        "127.0.0.1:7433",
        "--etcd",
        ",".join(retired + urls),
        "--packs",
        TMP + "/packs",
    ],
    TMP + "/again.log",
)
found = within(40, lambda: rows("shop", 5))
verdict(
    found != "first",
    "with all three members up, `shop` reads {!r}. The server says: {}".format(
        found, open(TMP + "/again.log").read().splitlines()[-1:]
    ),
)
