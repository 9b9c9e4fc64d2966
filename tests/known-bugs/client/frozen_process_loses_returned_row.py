#!/usr/bin/python3
"""A row that a lone INSERT has given is lost if its process is frozen before the statement ends.

Cause: SQLite commits only as the statement ends, and a frozen process loses its lock.
"""

import signal

from lib import elsewhere, need, python, serve, verdict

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
verdict(app.returncode == 0 and not elsewhere("shop", "SELECT id FROM t WHERE who = 'mine'"), "the row is lost")
