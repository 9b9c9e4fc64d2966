#!/usr/bin/python3
"""`import` asks for the ids on a terminal, and the server's log gives the command once writers have waited long for them."""

import os
import pty
import sqlite3

from rig.connections import connect, start_python
from rig.processes import spawn
from rig.programs import command, serve, server_log
from rig.script import TMP, verdict, wait_for

serve()
sqlite3.connect(TMP + "/shop.db").executescript("""CREATE TABLE orders(id INTEGER PRIMARY KEY);
    CREATE TABLE items(id INTEGER PRIMARY KEY, of REFERENCES orders)""")
chosen = []
for name, answers in ("asked", b"y\nordrs\norders\n"), ("shop", b"\n"):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, answers)
    spawn(command("import", TMP + "/shop.db", name), stdin=terminal, stdout=terminal, stderr=terminal).wait()
    chosen += connect(name).execute("PRAGMA pagefold_ids").fetchone()

WRITER = """
    import random
    db = connect('shop')
    while True:
        try:
            db.execute('BEGIN IMMEDIATE')
            for _ in range(random.randint(1, 4)):
                db.execute('INSERT INTO items DEFAULT VALUES'), time.sleep(0.002)
            db.execute('COMMIT')
        except sqlite3.OperationalError:
            db.rollback()
"""
for _ in range(8):
    start_python(WRITER)
wait_for(lambda: "`pagefold set shop ids loose`" in server_log(), 200)
lines = [it for it in server_log().splitlines() if "pagefold set shop ids loose" in it]
verdict(chosen != ["loose --exact orders", "exact"] or len(lines) != 1, f"import chose {chosen}, and the log has {lines}")
