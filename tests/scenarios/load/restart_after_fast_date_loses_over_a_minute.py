#!/usr/bin/python3
"""A recovery must lose no more than a minute, though one earlier commit was dated an hour ahead and the server has restarted.

The date is right throughout the 72 s of commits, but they are dated after that one. So the new owner can't tell their age, and
must fold them at once. Control: the same restart, and no wrong date before it.
"""

import time

from rig.by_url import connect, must, pf, rows, serve, write
from rig.clocks import wrong_clock
from rig.processes import kill_tree
from rig.programs import free_address
from rig.regions import lose
from rig.script import CONTROL, verdict

library, set_shift = wrong_clock()
server = serve("data", free_address(), LD_PRELOAD=library)
write(server.url, "shop", "CREATE TABLE t(x)")
set_shift(0 if CONTROL else 3600), write(server.url, "shop", "INSERT INTO t VALUES (0)"), set_shift(0)
must(server.url, "gc", "shop")
db, began = connect(server.url, "shop", timeout=30), time.monotonic()


def commit_until(end):
    while (age := time.monotonic() - began) < end:
        db.execute("INSERT INTO t VALUES (?)", [age]), time.sleep(0.5)


commit_until(36), kill_tree(server)
server = serve("data", server.address, LD_PRELOAD=library)
commit_until(72)
[(last,)], status = db.execute("SELECT max(x) FROM t"), pf(server.url, "status").returncode
db.close()
url = lose(server, "data").url
must(url, "recover", "--yes", "--accept-two-histories")
lost = last - rows(url, "shop", "SELECT max(x) FROM t")[0][0]
verdict(lost > 62, f"the recovery lost the last {lost:.0f} s of commits, and status had given {status}")
