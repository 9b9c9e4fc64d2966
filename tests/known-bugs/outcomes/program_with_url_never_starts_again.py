"""A program that names its cluster in the URI can never start again, once it has died in a commit with a local file.

It opens its local file, makes sure of its table, and then attaches Pagefold with `url=`. The cluster is up, but each start
gets `SQLITE_IOERR_ACCESS` at the first statement. In the control `PAGEFOLD_URL` names it too. Cause: `Voucher::was_saved`
in crates/client/src/voucher.rs asks only the environment's cluster, and those that the process has used.
"""

import contextlib
import os
import socket
import threading

from rig.lone import python
from rig.programs import serve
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
PROGRAM = f"""
    try:
        db = sqlite3.connect('file:own.db', uri=True, isolation_level=None)
        db.execute('CREATE TABLE IF NOT EXISTS sent(what)')
        db.execute("ATTACH 'file:shop?vfs=pagefold&url=pagefold://{forwarder}' AS shop")
        db.execute('CREATE TABLE IF NOT EXISTS shop.orders(what)')
        db.executescript("BEGIN; INSERT INTO orders VALUES ('{ROW}'); INSERT INTO sent VALUES (1); COMMIT")
        print('saved')
    except sqlite3.Error as error:
        print(error.sqlite_errorname)
"""
if not CONTROL:
    # This stands for the default address, where nobody listens.
    unused = socket.socket()
    unused.bind(("127.0.0.1", 0))
    os.environ.update(PAGEFOLD_URL=f"pagefold://127.0.0.1:{unused.getsockname()[1]}", PAGEFOLD_TIMEOUT="3")
app = python(PROGRAM)
need(is_over.wait(30), "no commit was sent")
app.kill(), app.wait(), is_cut.clear()
starts = [python(PROGRAM).communicate(timeout=60)[0].strip() for _ in range(3)]
verdict(starts != ["saved"] * 3, f"the next three starts gave {starts}")
