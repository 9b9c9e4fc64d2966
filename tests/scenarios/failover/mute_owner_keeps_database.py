#!/usr/bin/python3
"""An owner whose answers reach no client kept its database, for as long as quiet clients went on sending it their first
request.

What the owner sends from its port is dropped, while it still gets packets and reaches etcd. The quiet clients then speak
one after another. The busy writer must commit again before two thirds of them have. Cause: any request that arrived counted
as use of the lease.
"""

import contextlib
import json
import sqlite3
import threading
import time

from rig.by_url import connect, elsewhere, pf
from rig.failover import move, start_etcd, start_servers
from rig.network import drop_packets
from rig.programs import port_of
from rig.script import verdict

CLIENTS, GAP = 300, 0.06


def attempt(db, sql):
    with contextlib.suppress(sqlite3.OperationalError):
        db.execute(sql).fetchall()
        return True
    return False


def write():
    while not attempt(writer, "INSERT INTO t VALUES (1)"):
        time.sleep(0.01)


servers, url = start_servers(start_etcd(), 2)
elsewhere(url, "shop", "CREATE TABLE t(x)"), time.sleep(3), move(url, "shop", servers[0]), pf(url, "move", "shop", "--auto")
# A token of its own gives each the sockets of a process of its own. These servers ignore it.
writer, *quiet = (connect(url, "shop", f"&token=client{n}", timeout=1, check_same_thread=False) for n in range(CLIENTS + 1))
for number, db in enumerate(quiet):
    # The owner gets used to such gaps.
    time.sleep(0.25 if number > CLIENTS - 20 else 0)
    attempt(db, "SELECT max(rowid) FROM t")
write()
owner = json.loads(pf(url, "info", "shop", "--json").stdout)["owner"]
drop_packets(f"tcp sport {port_of(owner)}")
writing, spoken = threading.Thread(target=write, daemon=True), 0
writing.start()
while writing.is_alive() and spoken < CLIENTS:
    threading.Thread(target=attempt, args=[quiet[spoken], "SELECT max(rowid) FROM t"], daemon=True).start()
    spoken += 1
    writing.join(GAP)
verdict(spoken > CLIENTS * 2 / 3, f"the writer waited while {spoken} of {CLIENTS} quiet clients spoke, {GAP} s apart")
