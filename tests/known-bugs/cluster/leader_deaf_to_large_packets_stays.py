#!/usr/bin/python3
"""If the link of etcd's leader loses large packets both ways, as with a wrong MTU, it stays, and no row of 3 KB is saved again.

Cause: `only_writes_wait` (cluster/src/etcd/stuck_leader.rs) looks only for writes that have reached the leader and wait there.
The large ones never arrive, and the small ones commit. A server gives its stuck connection up, asks who leads with small
packets, and is stuck again.

Control: only the large packets that the leader sends are lost.
"""

import os
import sqlite3
import subprocess
import time

from rig.network import firewall
from rig.programs import pf
from rig.script import CONTROL, give_up, in_thread, need, verdict, wait_for
from rig.site import Site
from rig.stores import connect

WATCH, LIMIT = 40, 20


def write(db):
    while True:
        try:
            db.execute("INSERT INTO t VALUES (randomblob(3000))")
            commits.append(time.monotonic())
        except sqlite3.OperationalError:
            pass
        time.sleep(0.05)


site = Site([dict(server=True, rack=f"rack{n}", groups=[0] * (n < 3)) for n in range(3)], packs=True)
site.power_on()
site.until_well()
commits, leaders = [], [n for n in range(3) if site.leads(n)]
need(leaders, "no member leads")
leader = leaders[0]
others = [n for n in range(3) if n != leader]
os.environ["PAGEFOLD_URL"] = "pagefold://" + ",".join(site.hosts[n] + ":7433" for n in others)
connect("shop", timeout=30).execute("CREATE TABLE t(x)")
need(wait_for(lambda: pf("move", "shop", site.hosts[others[0]] + ":7433").returncode == 0), "could not move it")
in_thread(write, connect("shop", timeout=5))
time.sleep(3)
if not commits or not site.leads(leader):
    give_up("nothing commits, or the lead has moved")

LARGE = " eth0 ip length > 1400 drop"
rules = firewall(into=[] if CONTROL else ["iifname" + LARGE], out=["oifname" + LARGE])
subprocess.run([*site.enter(leader), "nft", "-f", "-"], input=rules, text=True, check=True)
began = time.monotonic()
while time.monotonic() < began + WATCH and sum(it > began for it in commits) < 100:
    time.sleep(0.5)
times = [began] + [it for it in commits if it > began] + [time.monotonic()]
stall = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
successor = any(map(site.leads, others))
verdict(
    stall > LIMIT,
    "with large packets lost {}, nothing was committed for {:.0f} s; {}, and status exits with {}".format(
        "one way" if CONTROL else "both ways",
        stall,
        "the lead has moved" if successor else "the leader has stayed",
        pf("status").returncode,
    ),
)
