#!/usr/bin/python3
"""Each `drop --forever` makes more requests of the commit store than the one before, while a name is created and deleted in turn.

Cause: a deleted database keeps its record for ten minutes, and the command looks again at each that has the name, in case
something is left of it (`clear`, server/src/naming/dropped.rs).

Control: each database has a name of its own.
"""

import re
import sys
import urllib.request

import rig.stores  # noqa: F401
from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict

_, store = etcd(7710)
serve(7701, "--etcd", store, "--packs", TMP + "/packs")


def reads():
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(store + "/metrics", timeout=30).read().decode()
    return int(float(re.search(r"^etcd_(?:debugging_)?mvcc_range_total (\S+)", metrics, re.M)[1]))


costs = []
for number in range(70):
    name = f"shop{number}" if "control" in sys.argv[2:] else "shop"
    need(pf("create", name).returncode == 0, "it could not be created")
    before = reads()
    need(pf("drop", name, "--forever", "--yes").returncode == 0, "it could not be dropped")
    costs.append(reads() - before)
# The server's own chores read too.
first, last = min(costs[:5]), min(costs[-5:])
verdict(last > 2 * first, f"the first drops took {first} reads of etcd, and the last {last}")
