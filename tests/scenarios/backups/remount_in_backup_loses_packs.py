#!/usr/bin/python3
"""A backup's folder is unmounted for a moment while `backup` runs. The command exits with 0, though some packs went to the
bare mount point, and the backup can't be recovered.

Cause: the command stores with no mark (recovery/src/backup.rs), and does not list what it has stored before it ends. The
server is paused as the mount comes and goes, only so that no put is cut in two. Control: the folder stays mounted. Needs root.
"""

import glob
import os
import signal
import subprocess
import sys
import time

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))

from rig.by_url import elsewhere, say, serve, spawn, write
from rig.script import CONTROL, TMP, give_up, verdict

BACKUP = TMP + "/backup"


def after_next_pack(*words):
    while not glob.glob(BACKUP + "/*/*/*.pack"):
        if backup.poll() and words[0] == "umount":
            break
        if backup.returncode is not None:
            give_up("the backup has ended: " + backup.said())
        time.sleep(0.001)
    server.send_signal(signal.SIGSTOP)
    time.sleep(1)
    if not CONTROL:
        subprocess.run([*words, BACKUP], check=True)
    server.send_signal(signal.SIGCONT)


os.mkdir(BACKUP)
server = serve("server")
SERIES = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 250)"
write(server.url, "shop", "CREATE TABLE t(v)", SERIES + " INSERT INTO t SELECT randomblob(1000000) FROM s")
backup = spawn(server.url, "backup", "--to", BACKUP)
after_next_pack("mount", "-t", "tmpfs", "-o", "size=300m", "bare")
after_next_pack("umount", "--lazy")
if backup.wait():
    verdict(False, "the backup has failed: " + backup.said().strip())
fresh = serve("fresh")
say(fresh.url, "recover", "--from", BACKUP, "--yes")
found = elsewhere(fresh.url, "shop", "SELECT count(*) FROM t WHERE length(hex(v))")
verdict(found != [[250]], f"backup ended with 0, and of 250 rows the recovered database gives {found!r}")
