#!/usr/bin/python3
"""An unchanged SQLAlchemy program that is frozen between two savepoints has its `commit()` succeed with only later items saved.

It has lost the lock, so the next SAVEPOINT itself is busy, and no ROLLBACK TO follows. The SAVEPOINT after that rolls the
whole transaction back. Django and PHP do the same. The control is the same on a local file.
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
db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (100); CREATE TABLE log(line UNIQUE)")
PROGRAM = """
    import json
    from sqlalchemy import create_engine, exc, text
    from sqlalchemy.orm import Session
    session, told = Session(create_engine('sqlite:///shop.db')), ['order']
    session.execute(text("INSERT INTO log VALUES ('order')"))
    for n in range(5):
        if n == 1:
            print('thinking', flush=True), input()
        try:
            with session.begin_nested():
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
rows = [line for (line,) in db.execute("SELECT line FROM log ORDER BY rowid")]
verdict(told and told != rows, f"confirmed: {told}; saved: {rows}")
