#!/usr/bin/python3
"""A row that a lone INSERT has given is lost if its process is frozen before the statement ends, and the program then exits.

Cause: SQLite commits only as the statement ends, a frozen process loses its lock, and Python ignores the error of a reset.
"""

import signal

from rig.lone import elsewhere, python
from rig.programs import serve
from rig.script import need, verdict

PROGRAM = """
cursor = connect('shop').execute("INSERT INTO t(who) VALUES ('mine'), ('mine') RETURNING id")
print(*cursor.fetchone(), flush=True), input(), cursor.close()
"""
serve()
elsewhere("shop", "CREATE TABLE t(id INTEGER PRIMARY KEY, who)")
app = python(PROGRAM)
need(app.stdout.readline() == "1\n", "no row")
app.send_signal(signal.SIGSTOP)
elsewhere("shop", "INSERT INTO t(who) VALUES ('theirs')")
app.send_signal(signal.SIGCONT)
app.communicate("\n", timeout=60)
is_saved = elsewhere("shop", "SELECT id FROM t WHERE who = 'mine'")
verdict(app.returncode == 0 and not is_saved, "the row was given and is not saved")
