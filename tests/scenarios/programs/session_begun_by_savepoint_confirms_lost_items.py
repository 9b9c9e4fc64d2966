#!/usr/bin/python3
"""An unchanged SQLAlchemy import that skips duplicates has its `commit()` succeed without its earlier records, after a freeze.

Python sends no BEGIN before a SAVEPOINT, and SQLAlchemy no RELEASE after a ROLLBACK TO. So from the first duplicate on, the
session is in a transaction that began with SAVEPOINT and ends with `commit()`. The control is the same on a local file.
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
    session, told = Session(create_engine('sqlite:///shop.db')), []
    for n in 0, 0, 1, 2, 3, 4, 5:
        try:
            with session.begin_nested():
                if n == 2:
                    print('thinking', flush=True), input()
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
