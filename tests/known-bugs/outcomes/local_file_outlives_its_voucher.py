"""A local file can never be read again, if its process has died in a commit and stays down for longer than the window.

The cluster is up, and the database is there. Each use of the local file gives `SQLITE_IOERR_ACCESS`. The control keeps the
history. Cause: the owner looks for the voucher's commit in the versions after its snapshot, and those are gone.
"""

import contextlib
import os
import socket
import threading
import time

from rig.connections import failed
from rig.lone import elsewhere, python
from rig.packages import must
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, need, verdict

ROW = "an order in two files"
listener, is_cut, is_over = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]


def carry(source, sink, is_request):
    """The network fails as the commit is sent."""
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and not is_cut.is_set():
            if is_request and ROW.encode() in data and not is_over.is_set():
                is_cut.set(), is_over.set()
                break
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=(*pair, pair is ends), daemon=True).start()


os.chdir(TMP)
forwarder = f"127.0.0.1:{listener.getsockname()[1]}"
serve("--advertise", forwarder, port=port)
threading.Thread(target=accept, daemon=True).start()
os.environ["PAGEFOLD_URL"] = "pagefold://" + forwarder
ATTACH = "ATTACH './own.db' AS own"
elsewhere("shop", ATTACH, "CREATE TABLE orders(what)", "CREATE TABLE own.sent(what)")
CONTROL or must(pf("retention", "shop", "1s"))
script = f"{ATTACH}; BEGIN; INSERT INTO orders VALUES ('{ROW}'); INSERT INTO sent VALUES (1); COMMIT"
app = python("connect('shop').executescript(sys.argv[1])", script)
need(is_over.wait(30), "no commit was sent")
app.kill(), app.wait(), is_cut.clear()
for _ in range(14):
    elsewhere("shop", "INSERT INTO orders VALUES (2)"), time.sleep(1)
must(pf("gc", "shop"))
seen = elsewhere("shop", ATTACH, "SELECT count(*) FROM sent")
verdict(failed(seen) or seen != [(0,)], f"the local file gave {seen}")
