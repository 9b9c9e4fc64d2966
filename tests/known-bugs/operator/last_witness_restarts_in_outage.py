#!/usr/bin/python3
"""While the pack store is down, all servers restart at once. No database can then be created until it is back, though etcd has
run throughout. So it is if the only one that stays up has started in the last 5 s.

Cause: only a server that has watched the first group can say that it was not put back from a copy
(server/src/provenance/seeding.rs).

Control: the second server stays up.
"""

import os
import time

from rig.by_url import elsewhere, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

PACKS = TMP + "/packs"
STORES = "--packs", PACKS, "--etcd", etcd("etcd").url
servers = {name: serve(name, free_address(), *STORES) for name in "ab"}
for name, server in servers.items():
    write(server.url, name, "CREATE TABLE t(v)")
os.rename(PACKS, PACKS + ".unmounted")
os.makedirs(PACKS, exist_ok=True)
restarted = "a" if CONTROL else "ab"
for name in restarted:
    kill_tree(servers[name])
for name in restarted:
    serve(name, servers[name].address, *STORES)
time.sleep(10)
found = elsewhere(servers["a"].url, "wiki", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", "SELECT v FROM t")
verdict(found != [[1]], f"a new database gives {found!r}")
