#!/usr/bin/python3
"""A running server's only URL of etcd comes to lead to another cluster's. The server opens that cluster's databases, and commits
to them. Control: the URL leads to its own again. Cause: it went by the mark that it had found for the first etcd."""

import os

from rig.by_url import elsewhere, pf, serve
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.programs import free_address
from rig.regions import make
from rig.script import CONTROL, TMP, give_up, verdict, wait_for


def cluster(name, like=None):
    store = etcd(name, like)
    os.mkdir(f"{TMP}/{name}-packs")
    server = serve(name + "-data", free_address(), "--etcd", store.url, "--packs", f"{TMP}/{name}-packs")
    make(server, name)
    return store, server


store, server = cluster("theirs")
kill_tree(server), stop(store)
store, server = cluster("ours", store)
kill_tree(store)
etcd("ours" if CONTROL else "theirs", store)
found = elsewhere(server.url, "theirs", "INSERT INTO t VALUES (2)", "SELECT * FROM t")
CONTROL or wait_for(lambda: "not this cluster's" in pf(server.url, "status").stdout, 90) or give_up("etcd never answered")
verdict(isinstance(found, list), f"a commit to the other cluster's database gave {found}")
