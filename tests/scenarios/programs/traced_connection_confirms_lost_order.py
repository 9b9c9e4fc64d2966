#!/usr/bin/python3
"""With a trace callback that was set once after connecting, `commit()` succeeds with only the items after a freeze saved.

The callback is found only once the first BEGIN has started, so that goes unheard. The control is the same on a local file.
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
    import json, sqlite3
    db, told = sqlite3.connect('shop.db'), ['order']
    db.set_trace_callback(len)
    db.execute('BEGIN IMMEDIATE')
    db.execute("INSERT INTO log VALUES ('order')")
    for n in range(4):
        try:
            db.execute('SAVEPOINT item')
            try:
                if n == 1:
                    print('thinking', flush=True), input()
                db.execute('INSERT INTO log VALUES (?)', [n])
            except sqlite3.Error:
                db.execute('ROLLBACK TO item')
                raise
            db.execute('RELEASE item')
            told.append(n)
        except sqlite3.Error:
            pass
    try:
        db.commit()
    except sqlite3.Error:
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
