#!/usr/bin/python3
"""Once `status` has succeeded after `token revoke`, the revoked token commits nothing.

Control: it waits 3 s before `status`.
"""

import os
import random
import time

from rig.connections import attempt, connect
from rig.gateway import make_keys, token
from rig.packages import must
from rig.programs import pf, serve
from rig.script import CONTROL, need, verdict

keys = make_keys()
serve(*keys)
os.environ["PAGEFOLD_TOKEN"] = token("*", "admin")
connect("shop").execute("CREATE TABLE t(a)")
is_late, rounds = False, 0
while not is_late and rounds < (5 if CONTROL else 20):
    rounds += 1
    mine = token("shop", "write")
    db = connect("shop", "&token=" + mine)
    db.execute("INSERT INTO t VALUES (0)")
    must(pf("token", "revoke", mine, *keys))
    time.sleep(3 * CONTROL)
    need(any(pf("status").returncode == 0 or time.sleep(0.1) for _ in range(100)), "status never succeeded")
    is_late = attempt(db, "INSERT INTO t VALUES (1)") == []
    # At any moment of the server's second.
    time.sleep(1 + random.random())
verdict(is_late, f"whether a revoked token committed after `status` had succeeded, in {rounds} rounds")
