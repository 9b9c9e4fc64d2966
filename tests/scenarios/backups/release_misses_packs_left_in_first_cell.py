#!/usr/bin/python3
"""A cluster of two etcd groups is recovered in place with one, and gets a second again, with a cell of its own, before its first
`recover --release`. That and `gc --purge` then succeed, and a deleted row stays in the first cell for good.

Cause: the old ids' fences and checkpoints stay in the first cell too, and `list` (store/src/cells.rs) falls back to it only for
folders of packs. So `release` (history/src/sweep.rs) sees no fence, and returns with nothing done.

Control: the new group shares the first cell.
"""

import os
import time
from pathlib import Path

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, give_up, verdict

cells, secret = [f"{TMP}/cell{n}" for n in range(2)], os.urandom(40)


def server(folder, groups, packs, address="127.0.0.1:0"):
    time.sleep(2)
    return serve(folder, address, *(word for it in groups for word in ("--etcd", it.url)), "--packs", "\n".join(packs))


def copies():
    files = [it for cell in cells for it in Path(cell).rglob("*.pack")]
    return [str(it.relative_to(TMP)) for it in files if secret in it.read_bytes()]


for cell in cells:
    os.mkdir(cell)
groups = [etcd("old0"), etcd("old1")]
old = server("old", groups, cells[:1])
for number in range(20):
    write(old.url, f"shop{number}", "CREATE TABLE t(v)")
name = next(line.split()[0] for line in must(old.url, "list").splitlines() if line.split()[-1] == "1")
write(old.url, name, f"INSERT INTO t VALUES (randomblob(500) || x'{secret.hex()}' || randomblob(500))")
write(old.url, name, "CREATE TABLE rest AS SELECT randomblob(400000)")
must(old.url, "gc", name)
copies() or give_up("no pack has the row")
stop(old)
for group in groups:
    kill_tree(group)

groups = [etcd("new0")]
new = server("new", groups, cells[:1])
must(new.url, "recover", "--yes")
stop(new)
new = server("new", [*groups, etcd("new1")], cells[:1] if CONTROL else cells, new.address)
must(new.url, "recover", "--yes", "--release")
write(new.url, name, "DELETE FROM t", "VACUUM")
must(new.url, "retention", name, "1s")
time.sleep(6)
if say(new.url, "gc", name, "--purge").returncode:
    verdict(False, "the purge has failed")
after_purge = copies()
say(new.url, "drop", name, "--forever", "--yes")
must(new.url, "recover", "--yes", "--release")
code = say(new.url, "drop", name, "--forever", "--yes").returncode if copies() else 0
verdict(after_purge or copies(), f"the row is in {after_purge} after a purge, and in {copies()} after a drop that gives {code}")
