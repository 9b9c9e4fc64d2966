#!/usr/bin/python3
"""After a planned promotion, the source's commit store is put back from a copy that is older than the pairing, and its server
starts a moment before its pack store is mounted. The source then acknowledges commits beside the promoted cluster until its
next restart, though its pack store says that it is fenced.

Cause: `compare_stored_ties` (server/src/region/recovered.rs) takes the empty listing of the bare mount point for a store
with no ties, and `keep_ties_stored` never looks again while the serial is 0. Control: the pack store is there at the start.
"""

import os
import shutil
import time

from rig.by_url import elsewhere, must, pf, serve
from rig.processes import stop
from rig.programs import free_address
from rig.regions import make, sync
from rig.script import CONTROL, TMP, verdict

PACKS, COMMITS, address = TMP + "/packs", TMP + "/source/commits", free_address()


def start_source():
    return serve("source", address, "--packs", PACKS)


os.mkdir(PACKS)
source, follower = start_source(), serve("follower", free_address())
make(source, "shop")
must(source.url, "gc", "shop")
stop(source)
shutil.copytree(COMMITS, TMP + "/copy")
source = start_source()
sync(source, follower)
must(follower.url, "promote")
make(follower, "shop", 10)
stop(source)
shutil.rmtree(COMMITS)
shutil.copytree(TMP + "/copy", COMMITS)
if not CONTROL:
    os.rename(PACKS, TMP + "/away")
    os.mkdir(PACKS)
source = start_source()
time.sleep(3)
if not CONTROL:
    os.rename(TMP + "/away", PACKS)
time.sleep(5)
answer = elsewhere(source.url, "shop", "INSERT INTO t VALUES (100)")
sums = [elsewhere(it.url, "shop", "SELECT sum(a) FROM t") for it in (source, follower)]
status = pf(source.url, "status").returncode
verdict(answer == [], f"a write to the old source gives {answer!r}, and its status {status}; the two regions have {sums}")
