#!/usr/bin/python3
"""A machine that lost power and was soon back with empty disks stopped its whole etcd group for seconds.

Cause: its old member was removed while the leader was stuck in a write to it. This measures a stall, so it wants an idle machine.
"""

import itertools
import os
import threading
import time

from rig.connections import connect
from rig.script import verdict
from rig.site import Site

site = Site([dict(groups=[0], rack=f"r{n}") for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
site.power_on()
site.until_well()
db, commits = connect("shop", timeout=30, check_same_thread=False), []
db.execute("CREATE TABLE t(x)")


def write():
    while True:
        db.execute("INSERT INTO t VALUES (randomblob(2000))"), commits.append(time.monotonic()), time.sleep(0.01)


threading.Thread(target=write, daemon=True).start()
victim, stall = next(n for n in range(3) if not site.leads(n)), 0
for away in 6, 8:
    time.sleep(3), site.power_off(victim), time.sleep(away)
    os.rename(site.path(victim), f"{site.path(victim)}.lost{away}")
    first = len(commits) - 1
    site.power_on(victim), time.sleep(3), site.until_well(asked=3)
    stall = max(stall, *(later - earlier for earlier, later in itertools.pairwise([*commits[first:], time.monotonic()])))
verdict(stall > 1.5, f"as a machine returned empty, nothing was committed for {stall:.1f} s")
