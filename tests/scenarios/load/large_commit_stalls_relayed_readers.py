#!/usr/bin/python3
"""With relays, a large commit must not stop the database's readers until the pack store has answered, nor depose its owner.

Control: the same, with no relays.
"""

import time

from rig.relays import await_relays, start_cluster
from rig.script import CONTROL, in_thread, verdict
from rig.stores import connect

RELAYS = 0 if CONTROL else 2
servers = start_cluster(3, "--relays", RELAYS, s3=1.2)
db = connect("shop", timeout=30)
db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY); CREATE TABLE files(body)")
await_relays(servers, "shop", RELAYS, lambda: db.execute("SELECT max(id) FROM t").fetchall())
waits = []


def read(number):
    other = connect("shop", f"&token=reader{number}", timeout=30)
    while True:
        began = time.monotonic()
        other.execute("SELECT max(id) FROM t").fetchall()
        waits.append(time.monotonic() - began)
        time.sleep(0.005)


for number in range(3):
    in_thread(read, number)
time.sleep(6)
longest = []
for _ in range(4):
    waits.clear()
    db.execute("INSERT INTO files VALUES (randomblob(1200000))")
    time.sleep(4)
    longest.append(round(max(waits), 2))
releases = sum(it.log().count("released, since") for it in servers)
verdict(
    sorted(longest)[1] > 1,
    f"with {RELAYS} relays, the longest reads beside four commits of 1.2 MB took {longest} s, and the owner was deposed "
    f"{releases} times",
)
