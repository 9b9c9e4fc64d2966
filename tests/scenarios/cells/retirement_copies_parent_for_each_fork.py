"""`retire-cell` stores a whole copy of the parent for each fork, so a cell with 20 MB takes 400 MB of its successor. If that has
no room for them, it is filled up and the cell can't be retired. Promise: deploy.md (it moves the histories), and `fork` ("The
two share their packs"). Cause: `move_out` in retire_cell.rs moves each database by itself, and `move_layer` in
history/src/cells.rs copies shared layers too. Control: no forks.
"""

import json
from pathlib import Path

from rig.by_url import must, serve, write
from rig.etcd import etcd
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
name = make_in_group(url, 1)
write(url, name, "INSERT INTO t VALUES (randomblob(20000000))")
must(url, "gc", name)
for number in range(0 if CONTROL else 20):
    must(url, "fork", name, f"fork{number}")


def megabytes():
    return sum(it.stat().st_size for it in Path(TMP).glob("cell?/**/*.pack")) // 10**6


before = megabytes()
must(url, "cluster", "retire-cell", 1, "--into", 0)
verdict(megabytes() > 3 * before, f"the packs took {before} MB, and now take {megabytes()} MB")
