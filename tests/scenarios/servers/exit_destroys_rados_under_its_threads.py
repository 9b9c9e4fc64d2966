#!/usr/bin/python3
"""A process that has begun to use librados must end without running destructors, or that library's threads can crash it.

A real Ceph shows that 7 times in 160. So this preloads a library whose destructor aborts, and needs no Ceph.

Cause: an ordinary exit, in place of `exit_if_rados_runs` (store/src/rados.rs).
"""

import os
import subprocess

from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect, small_s3

SOURCE = "#include <stdlib.h>\n__attribute__((destructor)) static void end(void) { abort(); }"
subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", TMP + "/abort.so", "-"], input=SOURCE, text=True, check=True)
_, packs = small_s3(7720)


def exit_status(settings):
    server = serve(7701, "--packs", packs + settings, env=dict(os.environ, LD_PRELOAD=TMP + "/abort.so"))
    connect("shop").execute("CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(100000)")
    for command in "gc", "verify":
        need(pf(command, "shop").returncode == 0, f"{command} failed")
    server.terminate()
    return server.wait()


need(exit_status("") != 0, "the destructor does not run in an ordinary exit")
status = exit_status(f"&rados={TMP}/ceph.conf")
verdict(status != 0, f"a server that has tried librados exits with {status}")
