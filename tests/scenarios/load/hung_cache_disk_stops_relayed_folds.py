#!/usr/bin/python3
"""While the disk under an owner's cache hangs, a database that has a relay must still be folded, and take commits.

Control: the same hung disk, and no relay.
"""

import os
import time

from rig import etcd
from rig.by_url import connect, must, pf, serve
from rig.connections import attempt, failed, why
from rig.network import own_network
from rig.processes import sh
from rig.script import CONTROL, TMP, need, verdict, wait_for
from rig.stores import disk_at, small_s3

own_network()
disk = disk_at(TMP + "/owner", "2G")
(_, packs), (_, commits) = small_s3(9000), etcd.etcd_at(2379)
options = "--etcd", commits, "--packs", packs, "--relays", "0" if CONTROL else "1"
servers = [serve(folder, f"127.0.0.1:{7500 + n}", *options) for n, folder in enumerate(["owner/data", "second", "third"])]
url = "pagefold://" + ",".join(it.address for it in servers)
db = connect(url, "shop", timeout=2)
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, v)")
need(wait_for(lambda: pf(url, "move", "shop", servers[0].address).returncode == 0), "the database did not move")


def has_relay():
    db.execute("REPLACE INTO t VALUES (0, random())")
    return "1 of 1 serving" in pf(url, "status").stdout


def stored():
    return next(line.split(None, 1)[1] for line in must(url, "info", "shop").splitlines() if line.startswith("stored"))


need(CONTROL or wait_for(has_relay), "it got no relay")
sh(f"fsfreeze --freeze {disk}")
try:
    saved, outcome, end = 0, [], time.time() + 90
    # That is 320 MB, or twenty folds.
    while saved < 400 and not failed(outcome) and time.time() < end:
        outcome = attempt(db, "REPLACE INTO t VALUES (?, ?)", (saved % 8, os.urandom(800_000)))
        saved += not failed(outcome)
    reason, in_packs, status = failed(outcome) and why(db), stored(), pf(url, "status").returncode
finally:
    sh(f"fsfreeze --unfreeze {disk}")
need(failed(outcome) or saved == 400 or in_packs == "0 B", f"only {saved} commits were made")
last = f"{outcome}, {reason}" if failed(outcome) else "no error"
verdict(failed(outcome) or in_packs == "0 B", f"after {saved} commits the packs have {in_packs}; {last}; status gave {status}")
