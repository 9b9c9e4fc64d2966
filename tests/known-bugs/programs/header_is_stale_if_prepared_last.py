#!/usr/bin/python3
"""`PRAGMA user_version` reads the past, if it is prepared just before all of the extension's hooks are replaced in a transaction.

The database is attached to `:memory:`, and the transaction ends with locking_mode=EXCLUSIVE. Cause: SQLite answers from page 1,
and no code of the extension's runs after the preparation.
"""

import ctypes

from rig.c_interface import Db, S
from rig.connections import attempt
from rig.programs import serve
from rig.script import verdict

serve()
other, app, allow = Db("shop"), Db(":memory:"), ctypes.CFUNCTYPE(ctypes.c_int)(int)
other.execute("CREATE TABLE t(n)")
for sql in "ATTACH 'file:shop?vfs=pagefold' AS shop", "BEGIN", "SELECT n FROM t":
    app.execute(sql)
S.sqlite3_set_authorizer(app.p, allow, None)
question = app.prepare("PRAGMA shop.user_version")
S.sqlite3_progress_handler(app.p, 1000, allow, None)
S.sqlite3_trace_v2(app.p, 0, None, None)
attempt(app, "PRAGMA locking_mode = EXCLUSIVE"), attempt(app, "COMMIT")
other.execute("PRAGMA user_version = 1")
question.step()
verdict(question.row() == (0,), f"after a commit of user_version = 1 it gave {question.row()}")
