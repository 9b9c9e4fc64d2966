#!/usr/bin/python3
"""A server that starts on a nearly full disk keeps an earlier run's files of current pages for ever, and no purge reaches them.

Cause: `presents` (cli/src/commands/serve.rs) took a disk cache that has no room just now for one that is turned off.

Control: the disk has room.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))

from rig.connections import SERIES
from rig.lone import elsewhere
from rig.processes import stop
from rig.programs import free_port, pf, previous, serve_at, using
from rig.script import CONTROL, TMP, cleanups, need, succeeded, verdict, wait_for

cache, port = Path(TMP, "data/cache"), free_port()
cache.mkdir(parents=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "small", cache], check=True)
cleanups.append(lambda: subprocess.run(["umount", "--lazy", cache]))


def serve():
    return serve_at(port, "--cache", "1MB", "--disk-cache", "1GB")


def run(*statements):
    need(isinstance(answer := elsewhere("shop", *statements), list), answer)


def has_secret():
    return subprocess.run(["grep", "-rqs", "SECRET", cache / "present"]).returncode == 0


def read_all():
    run("SELECT sum((SELECT length(v) FROM t WHERE rowid = 1 + abs(random() + u.rowid * 0) % 3000)) FROM t u")
    return has_secret()


# Only its files have names.
with using(previous()):
    server = serve()
run("CREATE TABLE t(v)", SERIES % 3000 + "INSERT INTO t SELECT printf('SECRET%.*c', 2000, 'x') FROM q")
succeeded(pf("gc", "shop"))
need(wait_for(read_all, 200), "the database got no file of its current pages")
shutil.copytree(cache / "present", TMP + "/present", ignore=shutil.ignore_patterns("*.new"))
stop(server)
# However its keeper has ended, the file is there as after a crash.
shutil.copytree(TMP + "/present", cache / "present", dirs_exist_ok=True)
CONTROL or (cache / "other").write_bytes(bytes(shutil.disk_usage(cache).free - (1 << 20)))
serve()
run("DROP TABLE t", "VACUUM")
succeeded(pf("gc", "shop", "--purge"))
verdict(has_secret(), "deleted rows in the file of current pages after a purge")
