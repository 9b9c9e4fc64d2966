#!/usr/bin/python3
"""A `backup` that is paused as it deletes a spare pack deletes it after a second run has counted on it, and has exited with 0.

Promise D40: `backup` exits with 0 only if the backup has every commit, and two may run at once. A run copies one layer of shop,
and fails at the next, which the source can't read just then. It goes on to delete what no checkpoint lists, and is paused. The
next run takes its lock for dead after 20 s, finds the pack there, and succeeds. The first wakes, and deletes the pack.
`recover` from the backup then fails. A preloaded library only times the SIGSTOP, at the first delete of a pack. Needs cc.

Cause: the lock is checked before a delete, and nothing fences the delete itself (recovery/src/backup.rs:555-556, lock.rs:41).
Showed 3 times of 3.

Control: the first run wakes before the second begins.
"""

import glob
import os
import signal
import subprocess

from rig.by_url import elsewhere, must, say, serve, spawn, write
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

subprocess.run(
    ["cc", "-shared", "-fPIC", "-x", "c", "-o", TMP + "/pause.so", "-"],
    text=True,
    check=True,
    input=r"""
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int unlink(const char *path) {
    static int is_done;
    if (strstr(path, ".pack") && !__sync_fetch_and_add(&is_done, 1)) raise(SIGSTOP);
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}""",
)
url, fresh = serve("server").url, serve("fresh").url
FILL = "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < %d) SELECT randomblob(1000) FROM c"


def packs():
    return set(glob.glob(TMP + "/server/packs/**/*.pack", recursive=True))


write(url, "shop", "CREATE TABLE t(x)", FILL % 500), must(url, "gc", "shop")
older = packs()
write(url, "shop", FILL % 50), must(url, "gc", "shop")
newest = max(packs() - older)

os.rename(newest, TMP + "/away")
first = spawn(url, "backup", "--to", TMP + "/backup", LD_PRELOAD=TMP + "/pause.so")
wait_for(lambda: open(f"/proc/{first.pid:.0f}/stat").read().split()[2] == "T") or give_up("it deletes no pack: " + first.said())
os.rename(TMP + "/away", newest)
if CONTROL:
    first.send_signal(signal.SIGCONT), first.wait()
second = say(url, "backup", "--to", TMP + "/backup")
first.send_signal(signal.SIGCONT), first.wait()
say(fresh, "recover", "--from", TMP + "/backup")
answer = elsewhere(fresh, "shop", "SELECT count(*) FROM t")
verdict(
    second.returncode == 0 and answer != [[550]],
    (f"the last backup ended with {second.returncode:.0f}. Of 550 rows, its copy gives: {answer}"),
)
