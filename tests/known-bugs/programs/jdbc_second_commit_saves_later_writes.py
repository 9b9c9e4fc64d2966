#!/usr/bin/python3
"""A JDBC worker with `autoCommit` off that repeats a busy `commit()` just once, and goes on, has its later writes saved alone.

Cause: a pool that turns `autoCommit` on after the busy commit makes the same calls, and must be let write.
"""

from rig.jdbc import saved_after_lost_commit
from rig.programs import serve
from rig.script import verdict

serve()
saved = saved_after_lost_commit("file:shop?vfs=pagefold", "logged(db::commit);")
verdict(saved, f"{saved} of 5 inserts that were rolled back are saved")
