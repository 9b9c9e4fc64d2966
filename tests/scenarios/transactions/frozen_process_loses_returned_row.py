#!/usr/bin/python3
"""A limit: a row that a lone INSERT has given is not saved if its process is frozen before the statement ends, and another
writes.

SQLite commits only as the statement ends, and a frozen process loses its lock. As promise 8 says, the connection's next use
must then fail, the one after that must work, and the other writer's row must stay.
"""

import signal

from rig.c_interface import elsewhere
from rig.connections import start_python as python
from rig.programs import serve
from rig.script import need, verdict

PROGRAM = """
db = connect('shop')
cursor = db.execute("INSERT INTO t(who) VALUES ('mine'), ('mine') RETURNING id")
print(*cursor.fetchone(), flush=True), input(), cursor.close()
for _ in range(2):
    try:
        print(db.execute('SELECT who FROM t').fetchall())
    except sqlite3.Error:
        print('failed')
"""
serve()
elsewhere("shop", "CREATE TABLE t(id INTEGER PRIMARY KEY, who)")
app = python(PROGRAM)
need(app.stdout.readline() == "1\n", "no row")
app.send_signal(signal.SIGSTOP)
elsewhere("shop", "INSERT INTO t(who) VALUES ('theirs')")
app.send_signal(signal.SIGCONT)
uses = app.communicate("\n", timeout=60)[0].splitlines()
verdict(uses != ["failed", "[('theirs',)]"], f"the next two uses gave {uses}")
