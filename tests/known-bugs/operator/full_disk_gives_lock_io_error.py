#!/usr/bin/python3
"""While a lone server's disk is full, a plain write is busy, but one that takes the lock first gets an I/O error at once.

Cause: `lock` (server/src/owner/reservations.rs) passes on the `Refusal::Unavailable` of `admit_commit`, and
callbacks/src/failure.rs takes that for an outage if it comes during a lock, though not at a commit.

Control: the same full disk, and only the plain write.
"""

import os
import subprocess

from rig.by_url import connect, serve
from rig.connections import attempt, failed
from rig.network import own_network
from rig.processes import sh
from rig.script import CONTROL, TMP, cleanups, need, verdict, wait_for

own_network()
disk = TMP + "/disk"
os.mkdir(disk)
sh(f"mount -t tmpfs -o size=300m tmpfs {disk}")
cleanups.append(lambda: subprocess.run(["umount", "-l", disk]))
url = "pagefold://" + serve("disk/data", "127.0.0.1:7500").address
db, one = connect(url, "shop", timeout=1), connect(url, "shop", "&writers=one", timeout=1)
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, v)")
subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
PLAIN = "REPLACE INTO t VALUES (1, randomblob(100000))"
need(wait_for(lambda: failed(attempt(db, PLAIN))), "the disk did not fill")
got = {"a plain write": attempt(db, PLAIN)}
if not CONTROL:
    got["RETURNING"] = attempt(db, PLAIN + " RETURNING id")
    got["BEGIN EXCLUSIVE"] = attempt(db, "BEGIN EXCLUSIVE")
    got["writers=one"] = attempt(one, "BEGIN IMMEDIATE")
verdict(any("IOERR" in str(it) for it in got.values()), str(got))
