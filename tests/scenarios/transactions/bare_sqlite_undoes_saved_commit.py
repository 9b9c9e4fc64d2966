#!/usr/bin/python3
"""A process dies as the cluster saves a transaction that has also written a local file. A SQLite that has not loaded the
extension is the next to open that file, and undoes its part.

Cause: such a SQLite goes by the super-journal alone, and can't ask the cluster. It must be refused. See journal/barred-files.md.
The control, in which it has the extension, is `crash_in_commit_saves_one_file`."""

import os
import pathlib
import signal
import subprocess
import sys
import time

from rig.c_interface import elsewhere
from rig.connections import connect
from rig.connections import start_python as python
from rig.programs import pf, serve
from rig.script import TMP, need, verdict

PROGRAM = """
db = connect('shop')
db.executescript("ATTACH './local.db' AS aux; CREATE TABLE orders(n); CREATE TABLE aux.outbox(n)")
db.executescript('BEGIN; INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (1)')
print(flush=True), input(), db.execute('COMMIT')
"""
server = serve()
os.chdir(TMP)
app = python(PROGRAM)
app.stdout.readline(), server.send_signal(signal.SIGSTOP)
print(file=app.stdin, flush=True)
for _ in range(50):
    time.sleep(0.2), app.send_signal(signal.SIGSTOP), server.send_signal(signal.SIGCONT), time.sleep(0.2)
    if connect("shop").execute("SELECT * FROM orders").fetchall():
        break
    server.send_signal(signal.SIGSTOP), app.send_signal(signal.SIGCONT)
server.send_signal(signal.SIGCONT), app.kill(), app.wait()
need(elsewhere("shop", "SELECT * FROM orders"), "the commit was not saved")
look = "import sqlite3; print(*sqlite3.connect('local.db').execute('SELECT count(*) FROM outbox').fetchone())"
before = {it: it.read_bytes() for it in pathlib.Path().glob("local.db*")}
done = subprocess.run([sys.executable, "-c", look], capture_output=True, text=True)
if done.returncode != 0:
    need("unable to open database file" in done.stderr, done.stderr)
    if before != {it: it.read_bytes() for it in pathlib.Path().glob("local.db*")}:
        verdict(True, "the refusal has changed a file")
    need(pf("settle", "local.db").returncode == 0, "the file could not be settled")
verdict(int(subprocess.check_output([sys.executable, "-c", look])) == 0, "the local file's part was undone")
