#!/usr/bin/python3
"""The successor's folder is unmounted for a moment while `retire-cell` copies into it. The command succeeds, though some packs
went to the bare mount point. Once the old cell is gone, a dropped database can't be brought back.

Cause: `copy` (server/src/admin/retirement/mod.rs) uses the cells' own stores, without the guard of `Marked`, and the marks are
checked only before and after the whole step. The old cell is slow here, so that no put is cut in two. Control: the folder
stays mounted. Needs root and cc.
"""

import glob
import json
import os
import subprocess
import sys
import time

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))

from rig.by_url import elsewhere, must, say, serve, spawn, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

SLOW = """#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (!(flags & 3) && strstr(path, "/cell1/") && strstr(path, ".pack") && !access(FLAG, F_OK)) sleep(2);
    return syscall(SYS_openat, -100, path, flags, mode);
}"""
groups, cells = [etcd("etcd0"), etcd("etcd1")], [TMP + "/cell0", TMP + "/cell1"]


def stores(*numbers):
    return "--etcd", groups[0].url, "--etcd", groups[1].url, "--packs", "\n".join(cells[it] for it in numbers)


def make_in_second_group():
    for name in (f"shop{number}" for number in range(99)):
        write(url, name, "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == "1":
            return name, json.loads(must(url, "info", name, "--json"))["id"]
        must(url, "drop", name, "--forever", "--yes")
    return give_up("no name leads to that group")


def await_pack():
    while not glob.glob(f"{cells[0]}/{database}/*/*.pack"):
        if retiring.poll() is not None:
            return
        time.sleep(0.001)


for cell in cells:
    os.mkdir(cell)
SLOW = f'#define FLAG "{TMP}/slow"\n{SLOW}'
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", TMP + "/slow.so"], input=SLOW, text=True, check=True)
os.environ["LD_PRELOAD"] = TMP + "/slow.so"
server = serve("server", "127.0.0.1:0", *stores(0, 1))
del os.environ["LD_PRELOAD"]
url = server.url
name, database = make_in_second_group()
SERIES = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 250)"
write(url, name, SERIES + " INSERT INTO t SELECT randomblob(1000000) FROM s")
must(url, "drop", name)
os.mkdir(TMP + "/slow")
retiring = spawn(url, "cluster", "retire-cell", 1, "--into", 0)
await_pack()
if not CONTROL:
    time.sleep(1)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "bare", cells[0]], check=True)
    await_pack()
    time.sleep(1)
    subprocess.run(["umount", "--lazy", cells[0]], check=True)
if retiring.wait():
    print(retiring.said())
    must(url, "cluster", "retire-cell", 1, "--into", 0)
stop(server)
serve("another", server.address, *stores(0, 0))
say(url, "undrop", name)
found = elsewhere(url, name, "SELECT count(*) FROM t WHERE length(hex(v))")
verdict(found != [[250]], f"retire-cell ended with {retiring.returncode}, and the undropped database gives {found!r}")
