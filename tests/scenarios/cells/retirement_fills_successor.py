#!/usr/bin/python3
"""`retire-cell` copies a dropped database into a successor that has too little room for it, and so stops that cell's commits.

Cause: only the databases that were moved were held against the successor's room. Control: the successor is larger.
"""

import glob
import json
import os
import subprocess
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.script import CONTROL, TMP, give_up, verdict

cells = [TMP + "/cell0", TMP + "/cell1"]
# A nearly full cell gets no new database, so the second has a disk of its own too.
for cell, size in zip(cells, [400 if CONTROL else 48, 400], strict=True):
    os.mkdir(cell)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "cell", cell], check=True)
groups = "--etcd", etcd("etcd0").url, "--etcd", etcd("etcd1").url
url = serve("server", "127.0.0.1:0", *groups, "--packs", "\n".join(cells), "--home", 1).url
for name in (f"shop{number}" for number in range(99)):
    must(url, "create", name)
    info = json.loads(must(url, "info", name, "--json"))
    if info["group"] == 1:
        break
else:
    give_up("no name leads to that group")
write(url, name, "CREATE TABLE t AS SELECT randomblob(30000000)")
must(url, "gc", name)
must(url, "drop", name)
if not glob.glob(f"{cells[1]}/{info['id']}/*/*.pack"):
    give_up("its packs are not in its own cell")
done = say(url, "cluster", "retire-cell", 1, "--into", 0)
copies = glob.glob(f"{cells[0]}/{info['id']}/*/*.pack")
subprocess.run(["umount", "--lazy", *cells], check=True)
is_right = done.returncode == 0 if CONTROL else "too little room for the rest" in done.stderr and not copies
verdict(not is_right, f"retire-cell ended with {done.returncode}, and has copied {len(copies)} packs")
