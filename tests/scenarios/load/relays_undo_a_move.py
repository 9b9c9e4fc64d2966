#!/usr/bin/python3
"""After `pagefold move`, the database's own relays must not take it from its new server.

Control: the same load and moves, with no relays.
"""

import random
import time

from rig.programs import pf
from rig.relays import await_relays, roles, start_cluster
from rig.script import CONTROL, give_up, in_thread, verdict
from rig.stores import connect

RELAYS = 0 if CONTROL else 2
servers = start_cluster(4, "--relays", RELAYS)
db = connect("shop", timeout=60)
db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, x); CREATE TABLE files(body)")
await_relays(servers, "shop", RELAYS, lambda: db.execute("SELECT max(id) FROM t").fetchall())


def write(number, sql, pause):
    other = connect("shop", f"&token=client{number}", timeout=60)
    while True:
        other.execute(sql).fetchall()
        time.sleep(pause)


for number in range(4):
    in_thread(write, number, "INSERT INTO t(x) VALUES (1)", 0)
in_thread(write, 4, "INSERT INTO t(x) VALUES (2) RETURNING id", 0.3)
until = time.monotonic() + 100
while db.execute("SELECT max(id) FROM t").fetchone()[0] in [None, *range(25_000)] and time.monotonic() < until - 65:
    time.sleep(0.5)
moves, undone = 0, None
while not undone and time.monotonic() < until and moves < 45:
    db.execute("INSERT INTO files VALUES (randomblob(1200000))") if moves % 3 == 0 else None
    owner, relays = roles(servers, "shop")
    target = random.choice(relays or [it for it in servers if it is not owner])
    before = target.log().count("released, since")
    if pf("move", "shop", target.address).returncode == 0:
        moves += 1
        time.sleep(1.5)
        after = roles(servers, "shop")[0]
        if target.log().count("released, since") > before and after is not target:
            undone = f"move {moves} put it on {target}, and 1.5 s later it was on {after}"
            print(
                *[line for line in target.log().splitlines() if "took over" in line or "released, since" in line][-2:], sep="\n"
            )
if not undone and moves < 10:
    give_up(f"only {moves} moves were made")
verdict(undone, "with {} relays and no fault, {}".format(RELAYS, undone or f"the database stayed after each of {moves} moves"))
