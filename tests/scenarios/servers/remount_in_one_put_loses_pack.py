#!/usr/bin/python3
"""The pack store's folder is unmounted and mounted again during one put. The log is trimmed, and the pack is not there.

Cause: the mark was there before and after, and nothing else was checked. A library stages it, so that no timing matters: the
first pack goes to the bare mount point. Control: it does nothing. Needs cc.
"""

import os
import shutil
import subprocess

from rig.by_url import elsewhere, must, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, need, verdict

BARE = """#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    int is_away = strstr(to, ROOT "/packs/") == to && strstr(to, ".pack") && !unlink(ROOT "/unmount");
    return syscall(SYS_renameat2, -100, from, -100, is_away ? ROOT "/bare" : to, 0);
}"""

source = f'#define ROOT "{TMP}"\n{BARE}'
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", TMP + "/bare.so"], input=source, text=True, check=True)
stores = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
os.environ["LD_PRELOAD"] = TMP + "/bare.so"
server = serve("server", "127.0.0.1:0", *stores)
del os.environ["LD_PRELOAD"]
CONTROL or open(TMP + "/unmount", "w").close()
write(server.url, "shop", "CREATE TABLE t AS SELECT randomblob(500000) AS v")
must(server.url, "gc", "shop")
need(CONTROL or os.path.exists(TMP + "/bare"), "no pack was put")
stop(server)
shutil.rmtree(TMP + "/server")
serve("server", server.address, *stores)
found = elsewhere(server.url, "shop", "SELECT count(*) FROM t WHERE length(hex(v))")
verdict(found != [[1]], f"a server with no copy of its own gives {found}")
