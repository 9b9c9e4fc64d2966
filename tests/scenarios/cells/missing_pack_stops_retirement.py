"""One missing pack of one database stops `retire-cell` each time, though a failing cell is the likeliest to be retired. Promise:
deploy.md, Retiring a cell. Cause: `move_layer` in history/src/cells.rs passes over a missing pack only if the layer is marked as
damaged, and a move that meets the damage does not mark it. Control: the pack is there.
"""

import json
import shutil
from pathlib import Path

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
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
server = serve("server", "127.0.0.1:0", *STORES)
name = make_in_group(server.url, 1)
write(server.url, name, "INSERT INTO t VALUES (randomblob(3000000))")
must(server.url, "gc", name)
stop(server)
shutil.rmtree(TMP + "/server", ignore_errors=True)
if not CONTROL:
    max(Path(TMP).glob("cell1/**/*.pack"), key=lambda it: it.stat().st_size).unlink()
url = serve("server", "127.0.0.1:0", *STORES).url
statuses = [say(url, "cluster", "retire-cell", 1, "--into", 0).returncode for _ in range(2)]
verdict(all(statuses), f"retire-cell exits with {statuses}")
