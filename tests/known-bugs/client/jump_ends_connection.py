#!/usr/bin/python3
"""A connection whose busy handler has been left by a jump, as by Ruby's `Timeout`, gives I/O errors from then on.

Cause: the extension calls the handler in the middle of its own work, which the jump leaves half done.
The control is a local file.
"""

from rig.applications import serve
from rig.c_interface import Db, jump_out_of_wait
from rig.connections import attempt, failed
from rig.script import TMP, need, verdict


def is_ended(name: str) -> bool:
    holder, db = Db(name), Db(name)
    holder.execute("CREATE TABLE t(a)")
    holder.execute("BEGIN EXCLUSIVE")
    jump_out_of_wait(db, "BEGIN EXCLUSIVE")
    holder.execute("COMMIT")
    return failed(attempt(db, "SELECT * FROM t"))


serve()
need(not is_ended(TMP + "/local.db"), "the control failed")
verdict(is_ended("shop"), "the connection's next query failed")
