#!/usr/bin/python3
"""A transaction that writes a Pagefold database and a local file is saved in the first alone, if its process dies while the
cluster commits.

The process and the server run in turns, until the server has the commit. The process is then killed, and in the control it
goes on. Cause: the local file commits when its super-journal is deleted, and ours when the cluster has it. One must come
first."""

import os
import signal
import time

from rig.c_interface import elsewhere, local
from rig.connections import connect
from rig.connections import start_python as python
from rig.programs import serve
from rig.script import TMP, need, verdict

server = serve()
os.chdir(TMP)
PROGRAM = """
db = connect(sys.argv[1])
db.executescript("ATTACH './%s.db' AS aux; CREATE TABLE orders(n); CREATE TABLE aux.outbox(n)" % sys.argv[1])
db.executescript('BEGIN; INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (1)')
print(flush=True), input(), db.execute('COMMIT')
"""


def is_half_saved(name, is_killed):
    app = python(PROGRAM, name)
    app.stdout.readline(), server.send_signal(signal.SIGSTOP)
    print(file=app.stdin, flush=True)
    for _ in range(10):
        time.sleep(0.2), app.send_signal(signal.SIGSTOP), server.send_signal(signal.SIGCONT), time.sleep(0.2)
        if connect(name).execute("SELECT * FROM orders").fetchall():
            break
        server.send_signal(signal.SIGSTOP), app.send_signal(signal.SIGCONT)
    server.send_signal(signal.SIGCONT), app.send_signal(signal.SIGKILL if is_killed else signal.SIGCONT), app.wait(60)
    return elsewhere(name, "SELECT * FROM orders") != local(name, wal=False).execute("SELECT * FROM outbox").fetchall()


need(not is_half_saved("control", False), "the control failed")
verdict(is_half_saved("killed", True), "one file is saved without the other")
