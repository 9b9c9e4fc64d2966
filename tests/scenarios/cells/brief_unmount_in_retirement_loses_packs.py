#!/usr/bin/python3
"""A cell's folder is unmounted and mounted again between two looks at its mark. `retire-cell` succeeds without a pack, which
went to the successor's bare mount point, or without any, since it listed the old cell's.

Cause: the marks were the only check. A library stages what each moment does, so that no timing matters. Control: it does
nothing. Needs cc.
"""

import os
import subprocess

from rig.by_url import elsewhere, must, pf, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

BARE = """#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_now(const char *moment) { return !access(ROOT "/cell1/closed", F_OK) && !unlink(moment); }
int open64(const char *path, int flags, int mode) {
    char copy[4096];
    if (strstr(path, ROOT "/cell1/") == path && strstr(path, ".pack")) {
        snprintf(copy, sizeof copy, ROOT "/cell0/%s", path + strlen(ROOT "/cell1/"));
        if (!access(copy, F_OK) && is_now(ROOT "/put")) unlink(copy);
    }
    return syscall(SYS_openat, -100, path, flags, mode);
}
DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return real(!strcmp(path, ROOT "/cell1/") && is_now(ROOT "/listing") ? ROOT "/bare" : path);
}"""


def retire(moment):
    """Returns the rows that a dropped database has once the old cell is gone."""
    root = f"{TMP}/{moment}"
    for folder in "cell0", "cell1", "bare":
        os.makedirs(f"{root}/{folder}")
    source = f'#define ROOT "{root}"\n{BARE}'
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", root + "/bare.so"], input=source, text=True, check=True)
    groups = "--etcd", etcd(moment + "/etcd0").url, "--etcd", etcd(moment + "/etcd1").url, "--packs"
    os.environ["LD_PRELOAD"] = root + "/bare.so"
    server = serve(moment + "/server", "127.0.0.1:0", *groups, f"{root}/cell0\n{root}/cell1")
    del os.environ["LD_PRELOAD"]
    url = server.url
    for name in (f"shop{number}" for number in range(99)):
        write(url, name, "CREATE TABLE t AS SELECT randomblob(500000) AS v")
        if must(url, "list").split()[-1] == "1":
            break
        must(url, "drop", name, "--forever", "--yes")
    must(url, "drop", name)
    CONTROL or open(f"{root}/{moment}", "w").close()
    if pf(url, "cluster", "retire-cell", 1, "--into", 0).returncode:
        must(url, "cluster", "retire-cell", 1, "--into", 0)
    os.path.exists(f"{root}/{moment}") and give_up(f"the {moment} was not seen")
    stop(server)
    serve(moment + "/server", server.address, *groups, f"{root}/cell0\n{root}/cell0")
    say(url, "undrop", name)
    return elsewhere(url, name, "SELECT count(*) FROM t WHERE length(hex(v))")


found = {moment: retire(moment) for moment in ("put", "listing")}
verdict(any(rows != [[1]] for rows in found.values()), f"the undropped databases give {found}")
