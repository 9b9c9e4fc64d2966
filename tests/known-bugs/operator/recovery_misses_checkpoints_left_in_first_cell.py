#!/usr/bin/python3
"""Of a cluster of two etcd groups, the most urgent database is recovered in place with one group. The second group is then added
again, with a cell of its own. `recover` now calls each of the old second group's databases damaged, though all are sound.

Cause: their checkpoints are in the first cell, and `list` (store/src/cells.rs) falls back to it only for folders of packs.

Control: the new group shares the first cell.
"""

import os
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, verdict

cells = [f"{TMP}/cell{n}" for n in range(2)]


def server(folder, groups, packs, address="127.0.0.1:0"):
    time.sleep(2)
    return serve(folder, address, *(word for it in groups for word in ("--etcd", it.url)), "--packs", "\n".join(packs))


for cell in cells:
    os.mkdir(cell)
groups = [etcd("old0"), etcd("old1")]
old = server("old", groups, cells[:1])
for number in range(20):
    write(old.url, f"shop{number}", "CREATE TABLE t(v)")
name = next(line.split()[0] for line in must(old.url, "list").splitlines() if line.split()[-1] == "1")
write(old.url, name, "CREATE TABLE rest AS SELECT randomblob(400000)")
must(old.url, "gc", name)
stop(old)
for group in groups:
    kill_tree(group)

groups = [etcd("new0")]
new = server("new", groups, cells[:1])
must(new.url, "recover", "--yes", "--only", "shop1" if name == "shop0" else "shop0")
stop(new)
new = server("new", [*groups, etcd("new1")], cells[:1] if CONTROL else cells, new.address)
code = say(new.url, "recover", "--yes").returncode
answer = elsewhere(new.url, name, "SELECT count(*) FROM rest")
verdict(answer != [[1]], f"`recover` exits with {code}, and {name} gives {answer!r}")
