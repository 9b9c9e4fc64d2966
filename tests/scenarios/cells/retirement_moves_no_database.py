#!/usr/bin/python3
"""`retire-cell` moves no database at all. It takes each owner for one of an old release, and passes over it in silence.

Promise: docs/deploy.md, it "moves every database's history out of it under load", and `--cancel` "leaves the moved histories
there". All live packs are left to the step that copies the rest, which has 20 s (long_retirement_times_out.py). Until the
restarts, each database still needs the old cell. And cell 0 under supervisors, which "can be emptied, but keeps its Ceph", is
not emptied.

Cause: `Admin::storage` (client/src/storage.rs) asks `Remote::version` before there is a link to the owner. That gives the
oldest version, so it returns `None`, which `move_out` (cli/src/commands/retire_cell.rs) takes for a database that does not
use the cell.

Control: the database is moved by hand first.
"""

import json

from rig.by_url import must, serve, write
from rig.etcd import etcd
from rig.script import CONTROL, TMP, give_up, verdict


def make_in_group(url, group):
    for number in range(99):
        write(url, f"shop{number}", "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == str(group):
            return f"shop{number}"
        must(url, "drop", f"shop{number}", "--forever", "--yes")
    return give_up("no name leads to that group")


def stores(groups, *cells):
    return *(word for it in groups for word in ("--etcd", it.url)), "--packs", "\n".join(f"{TMP}/cell{it}" for it in cells)


url = serve("server", "127.0.0.1:0", *stores([etcd("etcd0"), etcd("etcd1")], 0, 1)).url
name = make_in_group(url, 1)
must(url, "gc", name)
if CONTROL:
    must(url, "move", name, "--cell", 0)
must(url, "cluster", "retire-cell", 1, "--into", 0)
cells = json.loads(must(url, "info", name, "--json"))["packs_in_cells"]
verdict(cells != "0", f"after cell 1 was retired, the database has its packs in cell {cells}")
