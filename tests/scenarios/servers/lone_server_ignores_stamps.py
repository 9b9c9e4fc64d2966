"""A lone server's --data is filled from an older copy, as for a drill. It deletes packs that the original needs, though the
original has stamped the pack store since. Promise: recovery.md ("a server that starts on it stores no packs"). Cause: `claim`
(server/src/provenance/sole_use.rs) returns before `catch_up` if the folder has the same inode and boot. Control: the folder is a
new one.
"""

import glob
import os
import shutil

from rig.by_url import elsewhere, must, say, serve, write
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, give_up, verdict

DATA, address = TMP + "/data", free_address()


def begin():
    return serve("data", address, "--packs", TMP + "/packs")


def swap(aside, back):
    if CONTROL:
        os.rename(DATA, aside)
        os.rename(back, DATA)
        return
    os.mkdir(aside)
    for source, target in (DATA, aside), (back, DATA):
        for name in os.listdir(source):
            shutil.move(f"{source}/{name}", target)


server = begin()
write(server.url, "shop", "CREATE TABLE t(v)", "INSERT INTO t VALUES (randomblob(3000000))")
must(server.url, "gc", "shop")
stop(server)
shutil.copytree(DATA, TMP + "/copy")
server = begin()
write(server.url, "wiki", "CREATE TABLE t(v)")
stop(server)
print("stamps:", [os.path.basename(it) for it in glob.glob(TMP + "/packs/marks/*/*.stamps/*")])
packs = glob.glob(TMP + "/packs/*/*/*.pack") or give_up("nothing was folded")
swap(TMP + "/original", TMP + "/copy")
server = begin()
say(server.url, "drop", "shop", "--forever", "--yes")
stop(server)
swap(TMP + "/used", TMP + "/original")
found = elsewhere(begin().url, "shop", "SELECT length(hex(v)) FROM t")
verdict(not all(map(os.path.exists, packs)), f"the original then gives {found!r}")
