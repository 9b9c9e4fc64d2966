"""While the pack store is down, a server that has restarted serves no new database. Promise: recovery.md ("an outage of the pack
store stops no creation, also on servers that restart"). Cause: each takeover awaits `look_for_ties` (server/src/ownership/
record.rs), which must read a cell once in every process, though etcd has run throughout. Control: no restart.
"""

import os
import time

from rig.by_url import elsewhere, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

PACKS = TMP + "/packs"
STORES = "--packs", PACKS, "--etcd", etcd("etcd").url
servers = [serve(name, free_address(), *STORES) for name in "ab"]
write(servers[0].url, "shop", "CREATE TABLE t(v)")
# The second server must be a witness before the first is killed, which takes two looks of 2 s. Without one, the outcome is
# that of `last_witness_restarts_in_outage`.
time.sleep(10)
os.rename(PACKS, PACKS + ".unmounted")
os.makedirs(PACKS, exist_ok=True)
for name, server in [] if CONTROL else zip("ab", servers, strict=True):
    kill_tree(server)
    serve(name, server.address, *STORES)
    # Until it is a witness, which can take two looks of 2 s.
    time.sleep(10)
found = elsewhere(servers[0].url, "wiki", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", "SELECT v FROM t")
verdict(found != [[1]], f"a new database gives {found!r}")
