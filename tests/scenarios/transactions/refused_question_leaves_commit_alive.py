"""A commit gives SQLITE_IOERR_FSYNC before it has expired, and is saved after another process has looked for its row.

A forwarder holds the commit, and hangs up on the client. By then the token's file has one whose key the server does not trust
yet, so the client's question is refused. Promise: promises.md ("By then the commit has expired, so what any process finds in a
new transaction is final"). Cause: a final refusal ends `resolve` (client/src/context/commit.rs) at once, while the old link keeps
its grant. See journal/bugs/unknown-commit-is-not-final.md. Control: the new token has the trusted key.
"""

import contextlib
import os
import pathlib
import socket
import threading
import time

from rig.connections import attempt
from rig.lone import connect, elsewhere
from rig.packages import must
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, need, verdict

ROW = "a booking that is held up"
listener, is_held, is_released = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]


def token(key):
    return must(pf("token", "--key", f"{TMP}/{key}", "--database", "*", "--access", "admin"))


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if ROW.encode() in data and not is_held.is_set():
                is_held.set()
                token_file.write_text(renewed)
                # A process reads that file as a transaction begins, at most once a second.
                time.sleep(1.2)
                attempt(reader, "SELECT * FROM bookings")
                source.shutdown(socket.SHUT_RDWR)
                is_released.wait()
                sink.sendall(data)
                # The server is not told of the hang-up.
                time.sleep(600)
            sink.sendall(data)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=pair, daemon=True).start()


def count():
    ((rows,),) = elsewhere("shop", "SELECT count(*) FROM bookings")
    return rows


pathlib.Path(TMP, "keys").write_text(must(pf("token", "keygen", TMP + "/key")))
must(pf("token", "keygen", TMP + "/next-key"))
token_file, trusted, renewed = pathlib.Path(TMP, "token"), token("key"), token("key" if CONTROL else "next-key")
token_file.write_text(trusted)
forwarder = f"127.0.0.1:{listener.getsockname()[1]}"
serve("--advertise", forwarder, "--token-keys", TMP + "/keys", port=port)
threading.Thread(target=accept, daemon=True).start()
os.environ.update(PAGEFOLD_URL="pagefold://" + forwarder, PAGEFOLD_TOKEN_FILE=str(token_file))
db, reader = connect("shop"), connect("shop", check_same_thread=False)
os.environ["PAGEFOLD_TOKEN"] = trusted
db.executescript(f"CREATE TABLE bookings(ref); BEGIN; INSERT INTO bookings VALUES ('{ROW}')")
outcome = attempt(db, "COMMIT")
need(is_held.is_set(), "the commit was not held")
seen, end = count(), time.monotonic() + 10
is_released.set()
while (saved := count()) == seen and time.monotonic() < end:
    time.sleep(0.5)
verdict(saved != seen, f"the commit gave {outcome}, a look then found {seen} rows, and a later one {saved}")
