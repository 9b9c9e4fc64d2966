"""`migrate` of one database reads the record of every database beside it. If one of those is in an etcd group that is down, it
waits out PAGEFOLD_TIMEOUT, and prints an error about a database that it was not asked about. Promise: one group's outage leaves
the others' databases alone. Cause: `kin` in migrate/readiness.rs. Control: the group is up.
"""

import json
import time
from pathlib import Path

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.script import CONTROL, TMP, give_up, verdict


def make_in_group(url, group, prefix="shop"):
    for number in range(99):
        name = f"{prefix}{number}"
        write(url, name, "CREATE TABLE t(v)")
        if json.loads(must(url, "info", name, "--json"))["group"] == group:
            return name
        must(url, "drop", name, "--forever", "--yes")
    return give_up("no name leads to that group")


groups = [etcd("etcd0"), etcd("etcd1")]
STORES = "--etcd", groups[0].url, "--etcd", groups[1].url, "--packs", f"{TMP}/cell0\n{TMP}/cell1"
url = serve("server", "127.0.0.1:0", *STORES).url
name, other = make_in_group(url, 0), make_in_group(url, 1, "other")
Path(TMP, "steps").mkdir()
Path(TMP, "steps/1_a.sql").write_text("CREATE TABLE a(b);")
if not CONTROL:
    kill_tree(groups[1])
time.sleep(5)
began = time.time()
done = say(url, "migrate", name, TMP + "/steps")
took = time.time() - began
verdict(took > 15 or other in done.stderr, f"migrate of {name} took {took:.0f} s")
