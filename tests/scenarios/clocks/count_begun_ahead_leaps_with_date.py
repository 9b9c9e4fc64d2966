#!/usr/bin/python3
"""A cluster is founded while its time server is 40 days ahead, and the dates are put right. When they go wrong again, a hold of
an hour ends, and a server that has started in between deletes a history that is a minute old. Control: the dates stay right.

Breaks promise 4. Cause: the date only capped each server's count, which kept its lead and leapt when the cap lifted.
"""

import signal
import sqlite3
from time import sleep

from rig.connections import connect, one
from rig.machines import Cluster, pf
from rig.processes import send
from rig.script import CONTROL, give_up, verdict, wait_for

AHEAD = 40 * 86400
C = Cluster(groups=dict(a=[0], b=[0], c=[0]), shifts=dict.fromkeys("abc", AHEAD))


def shift_all(seconds):
    for machine in C.machines:
        machine.shift(seconds)
    sleep(25)


def must(*words):
    said = pf(*words)
    said.returncode == 0 or give_up(said.stderr)


shift_all(0)
late = C.machines[2]
send(late.pid(), signal.SIGKILL)
sleep(5)
for name in "held", "shop":
    (db := connect(name, timeout=20)).execute("CREATE TABLE t(a)")
    wait_for(lambda name=name: pf("move", name, late.address).returncode == 0, 60, 1) or give_up("the server did not come back")
    for row in range(8):
        db.execute("INSERT INTO t VALUES(?)", [row])
    db.close()
must("hold", "held", "--until", "+1h")
shift_all(0 if CONTROL else AHEAD)
for name in "held", "shop":
    pf("gc", name, "--purge")
is_dropped = pf("drop", "held").returncode == 0
shift_all(0)
try:
    seen = one(connect("shop", "&version=6"), "SELECT count(*) FROM t")
except sqlite3.Error:
    seen = "a refusal"
verdict(is_dropped or seen != 5, f"the held database was dropped: {is_dropped}; a recent version gives {seen} for 5 rows")
