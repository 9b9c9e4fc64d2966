#!/usr/bin/python3
"""An unchanged SQLAlchemy program that is frozen in a savepoint has its `commit()` succeed, with only later items saved.

It has lost the lock, so its next write is busy. Its ROLLBACK TO succeeds, and the next SAVEPOINT rolls the whole transaction
back and is interrupted (`note_start`, crates/callbacks/src/machine.rs). SQLAlchemy does not know, and Python is not among the
drivers whose writes are then refused (`Habit`, crates/sqlite/src/runtime.rs). So each later RELEASE commits, and `commit()`
finds nothing to do. The control is the same on a local file.
"""

import json
import os
import signal
import sqlite3
import subprocess
import textwrap
import time

from rig.applications import local, serve, spawn, under_run
from rig.connections import connect
from rig.packages import PACKAGES
from rig.processes import freeze_group
from rig.script import CONTROL, TMP, need, verdict

serve()
db = local(TMP + "/shop.db") if CONTROL else connect("shop")
db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (100); CREATE TABLE log(line)")
PROGRAM = """
    import json
    from sqlalchemy import create_engine, exc, text
    from sqlalchemy.orm import Session
    session, told = Session(create_engine('sqlite:///shop.db')), ['order']
    session.execute(text("INSERT INTO log VALUES ('order')"))
    for n in range(4):
        try:
            with session.begin_nested():
                if n == 1:
                    print('thinking', flush=True), input()
                session.execute(text('UPDATE stock SET n = n - 1'))
                session.execute(text(f'INSERT INTO log VALUES ({n})'))
            told.append(n)
        except exc.DBAPIError:
            pass
    try:
        session.commit()
    except exc.SQLAlchemyError:
        told = None
    print(json.dumps(told))
"""
command = [*under_run(not CONTROL and "shop.db=shop"), PACKAGES + "/python/bin/python", "-c", textwrap.dedent(PROGRAM)]
app = spawn(command, cwd=TMP, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need(app.stdout.readline() == "thinking\n", "the program did not start")
freeze_group(app.pid)
time.sleep(4)
try:
    db.execute("UPDATE stock SET n = n + 50")
except sqlite3.OperationalError:
    need(CONTROL, "the lock did not lapse")
os.killpg(app.pid, signal.SIGCONT)
time.sleep(1)
told = json.loads(app.communicate("\n", timeout=60)[0])
rows = [line for (line,) in db.execute("SELECT line FROM log")]
verdict(told and told != rows, f"confirmed by commit(): {told}; saved: {rows}")
