#!/usr/bin/python3
"""After a cell was retired into a later one, `recover --release` leaves the packs that had been moved there, for good.

Promise: docs/recovery.md, "packs from before a recovery in place" stay only until `recover --release`. A database is moved to
cell 2, cell 1 is retired into cell 2, and etcd is later lost. `recover`, `drop --forever` and `recover --release` all succeed
without a note, and the rows stay in the pack store. So they do with `gc --purge` in place of the drop.

Cause: moved packs are filed under the first group of their cell. `all_hosts` (history/src/sweep.rs) lists only the present
first group of each cell, and a retirement changes that from 2 to 1.

Control: no cell is retired.
"""

import os
import pathlib

from rig.by_url import must, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, give_up, verdict

# Random bytes are stored as they are, so no block has to be decompressed.
SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]
INSERT = f"INSERT INTO t VALUES (x'{SECRET.hex()}')"


def traces(folder):
    files = [it for it in pathlib.Path(TMP, folder).rglob("*") if it.is_file()]
    return [str(it.relative_to(TMP)) for it in files if any(map(it.read_bytes().__contains__, PIECES))]


def make_in_group(url, group):
    for number in range(99):
        write(url, f"shop{number}", "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == str(group):
            return f"shop{number}"
        must(url, "drop", f"shop{number}", "--forever", "--yes")
    return give_up("no name leads to that group")


def stores(groups, *cells):
    return *(word for it in groups for word in ("--etcd", it.url)), "--packs", "\n".join(f"{TMP}/cell{it}" for it in cells)


groups, cells = [etcd(f"etcd{it}") for it in range(3)], (0, 1, 2)
server = serve("server", "127.0.0.1:0", *stores(groups, *cells))
url = server.url
name = make_in_group(url, 0)
write(url, name, INSERT)
must(url, "move", name, "--cell", 2)
if not CONTROL:
    must(url, "cluster", "retire-cell", 1, "--into", 2)
    stop(server)
    cells = 0, 2, 2
    server = serve("server", server.address, *stores(groups, *cells))
must(url, "gc", name)
kill_tree(server)
if not traces("cell2"):
    give_up("the search does not find the row")
for number, group in enumerate(groups):
    kill_tree(group), etcd(f"new{number}", group)
serve("server", server.address, *stores(groups, *cells))
must(url, "recover", "--yes")
must(url, "drop", name, "--forever", "--yes")
must(url, "recover", "--release", "--yes")
left = traces("cell2")
verdict(bool(left), f"after the drop and the release, the row is in {left}")
