#!/usr/bin/python3
"""A commit store is put back from a copy that was made while a database was dropped. That has been undropped, written and held
since. If the server runs for a while before its pack store is mounted, it deletes the database for good, with all its
packs.

Promise: docs/recovery.md, a commit store that has gone back "purges none that was undropped since", and nothing ends a
hold.

Cause: `Archive::presence` (history/src/checkpoint/adopt.rs) and `drop_unopened` (hold.rs) use `Folder::list`, which takes a
bare mount point for an empty store. `tidy_dropped` then begins a purge, which is completed once the store is there.
Control: the pack store is there at the start.
"""

import os
import shutil
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

PACKS, COMMITS, address = TMP + "/packs", TMP + "/server/commits", free_address()


def start_server():
    return serve("server", address, "--packs", PACKS)


os.mkdir(PACKS)
server = start_server()
url = server.url
write(url, "shop", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
must(url, "retention", "shop", "8s")
must(url, "drop", "shop")
stop(server)
shutil.copytree(COMMITS, TMP + "/copy")
server = start_server()
must(url, "undrop", "shop")
write(url, "shop", "INSERT INTO t VALUES (2)")
must(url, "hold", "shop", "--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86400)))
must(url, "gc", "shop")
stop(server)
shutil.rmtree(COMMITS)
shutil.copytree(TMP + "/copy", COMMITS)
if not CONTROL:
    os.rename(PACKS, TMP + "/away")
    os.mkdir(PACKS)
server = start_server()
time.sleep(28)
if not CONTROL:
    os.rename(TMP + "/away", PACKS)
time.sleep(15)
say(url, "recover", "--yes")
found = elsewhere(url, "shop", "SELECT a FROM t")
packs = sum(name.endswith(".pack") for _, _, names in os.walk(PACKS) for name in names)
verdict(found != [[1], [2]], f"after `recover` the held database gives {found!r}, and {packs} packs are left")
