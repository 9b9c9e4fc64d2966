#!/usr/bin/python3
"""Once `status` has succeeded after `token revoke`, the revoked token commits nothing.

Control: it waits 3 s before `status`.
"""

import os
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
late = 0
for _n in range(5):
    mine = token("shop", "write")
    db = connect("shop", "&token=" + mine)
    db.execute("INSERT INTO t VALUES (0)")
    must(pf("token", "revoke", mine, *keys))
    time.sleep(3 * CONTROL)
    need(any(pf("status").returncode == 0 or time.sleep(0.1) for _ in range(100)), "status never succeeded")
    late += attempt(db, "INSERT INTO t VALUES (1)") == []
    time.sleep(1.3)
verdict(late > 0, f"a revoked token committed after `status` had succeeded, in {late} of 5 rounds")
