#!/usr/bin/python3
"""A JDBC worker with `autoCommit` off that logs a busy `commit()` and goes on has all its later writes saved one by one.

Cause: sqlite-jdbc sends `begin;` only after a `commit;` or `rollback;` that has succeeded. A pool that turns `autoCommit` on
after that commit, as Spring's does, must have its writes saved. The control is a local file.
"""

from rig.jdbc import saved_after_lost_commit
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

serve()
worker = saved_after_lost_commit(TMP + "/shop.db" if CONTROL else "file:shop?vfs=pagefold")
loop = saved_after_lost_commit("file:loop?vfs=pagefold", "logged(db::commit); logged(db::commit);")
pool = saved_after_lost_commit("file:pool?vfs=pagefold", "logged(() -> db.setAutoCommit(true));")
verdict(worker or loop or pool < 4, f"of 5 inserts, {worker} and {loop} that were rolled back are saved, and {pool} of a pool's")
