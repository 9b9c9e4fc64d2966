#!/usr/bin/python3
"""After a loss of etcd, `recover` succeeds with one cell unmounted. It leaves that cell's databases out, and their names are
created again, empty.

Promises D42 (each database comes back, or the command says what is lost) and D106 (no name is created twice, and a server
stores only in its own cluster's pack store). docs/recovery.md: "if a cell is down or unmounted at such a start, creating and
forking wait for it". Both etcd groups are lost, and the server starts again with cell 1's folder as a bare mount point.
`recover` exits with 0 and no warning, and `status` is healthy. An application then gets an empty database in place of its own,
and its commits are folded into the mount point.

Cause: a group that has no mark takes any folder as its cell (server/src/provenance/marks.rs:358), and listings do not ask for a
mark (:476). Cell 0, which shows that the pack store is not new, has no record of the other cells.
Showed 3 times of 3.

Control: cell 1 is mounted.
"""

import os

from rig.by_url import elsewhere, must, pf, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.script import CONTROL, TMP, verdict

stores = [etcd("etcd0"), etcd("etcd1")]
STORES = "--etcd", stores[0].url, "--etcd", stores[1].url, "--packs", f"{TMP}/cell0\n{TMP}/cell1"
server = serve("server", "127.0.0.1:0", *STORES)
url, SHOPS = server.url, [(f"shop{n:.0f}") for n in range(12)]
for name in SHOPS:
    write(url, name, "CREATE TABLE t(x)", "INSERT INTO t VALUES ('ann')"), must(url, "gc", name)

kill_tree(server)
for number, store in enumerate(stores):
    kill_tree(store), etcd((f"new-etcd{number:.0f}"), store)
if not CONTROL:
    os.rename(TMP + "/cell1", TMP + "/unmounted"), os.mkdir(TMP + "/cell1")
serve("server", server.address, *STORES)
done = say(url, "recover", "--yes")
if done.returncode or done.stderr.count("pagefold:"):
    verdict(False, "the recovery fails or warns")
status = pf(url, "status").returncode
emptied = [name for name in SHOPS if elsewhere(url, name, "CREATE TABLE IF NOT EXISTS t(x)", "SELECT x FROM t") == []]
verdict(
    len(emptied) > 0,
    (
        f"recover ends with 0 and status with {status:.0f}. {len(emptied):.0f} of {len(SHOPS):.0f} names then give an "
        f"empty database that takes commits"
    ),
)
