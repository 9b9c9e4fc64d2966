#!/usr/bin/python3
"""A forwarder holds a commit until its client has given up. It must not be saved then.

A commit that merely waits for longer than that behind another's lock must still be saved, and once.
"""

import os
import socket
import threading
import time

from rig.connections import attempt
from rig.lone import connect, elsewhere
from rig.programs import serve
from rig.script import need, verdict

listener, is_open = socket.create_server(("127.0.0.1", 0)), threading.Event()
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]


def carry(source, sink):
    """It passes on no hang-up, so the server takes the client to be there."""
    try:
        while data := source.recv(1 << 16):
            is_open.wait(), sink.sendall(data)
    except OSError:
        pass
    time.sleep(600)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=pair, daemon=True).start()


serve("--advertise", f"127.0.0.1:{listener.getsockname()[1]}", port=port)
is_open.set(), threading.Thread(target=accept, daemon=True).start()
holder = connect("shop", check_same_thread=False)
holder.executescript("CREATE TABLE bookings(ref); CREATE TABLE report(a)")
os.environ["PAGEFOLD_TIMEOUT"] = "1s"
db = connect("shop", timeout=60)
del os.environ["PAGEFOLD_TIMEOUT"]

db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO bookings VALUES (0)")
holder.execute("BEGIN EXCLUSIVE"), holder.execute("INSERT INTO report VALUES (1)")
threading.Timer(4, holder.commit).start()
waited = attempt(db, "COMMIT"), elsewhere("shop", "SELECT ref FROM bookings")
waited == ([], [(0,)]) or verdict(True, f"a commit that waited for the lock gave {waited}")

db.execute("PRAGMA busy_timeout = 100"), db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO bookings VALUES (1)")
is_open.clear()
outcome = attempt(db, "COMMIT")
need("IOERR_FSYNC" in outcome, outcome)
is_open.set(), time.sleep(2)
rows = elsewhere("shop", "SELECT ref FROM bookings")
verdict(rows != [(0,)], f"the commit had not reached the server when it was called unknown, and the table now has {rows}")
