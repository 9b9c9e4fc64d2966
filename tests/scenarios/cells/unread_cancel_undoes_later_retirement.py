"""A `retire-cell --cancel` is held up on its way to a server, and arrives after a later retirement has succeeded. It deletes that
one's copies. Cause: the request did not say which retirement it was meant for. Control: it arrives before the retirement.
"""

import contextlib
import glob
import os
import re
import socket
import threading
import time

from rig.by_url import must, serve, spawn, write
from rig.etcd import etcd
from rig.script import CONTROL, TMP, give_up, verdict

RETIRE = "cluster", "retire-cell", "1"
# A request to reopen cell 1 that has a count and an expiry. One that only asks for the count can change nothing.
REOPEN = re.compile(b"\x01\x00\x03.\x02\x01", re.DOTALL)
is_held, may_pass = threading.Event(), threading.Event()


def relay(source, target, is_request):
    with contextlib.suppress(OSError):
        pass_on(source, target, is_request)


def pass_on(source, target, is_request):
    while data := source.recv(65536):
        if is_request and REOPEN.search(data):
            is_held.set()
            may_pass.wait()
        target.sendall(data)


def accept(listener, address):
    while True:
        ends = listener.accept()[0], socket.create_connection(address.split(":"))
        for arguments in (*ends, True), (*ends[::-1], False):
            threading.Thread(target=relay, args=arguments, daemon=True).start()


cells = [f"{TMP}/cell{n}" for n in range(2)]
for cell in cells:
    os.mkdir(cell)
server = serve("server", "127.0.0.1:0", "--etcd", etcd("etcd0").url, "--etcd", etcd("etcd1").url, "--packs", "\n".join(cells))
write(server.url, "shop", "CREATE TABLE t AS SELECT randomblob(500000) AS a")
must(server.url, "move", "shop", "--cell", "1")
must(server.url, "drop", "shop")
listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept, args=(listener, server.address), daemon=True).start()
# It must not merely have expired.
cancel = spawn(f"pagefold://127.0.0.1:{listener.getsockname()[1]}", *RETIRE, "--cancel", PAGEFOLD_TIMEOUT="60")
is_held.wait(20) or give_up("the cancel was not seen")
if CONTROL:
    may_pass.set()
    cancel.wait()
cancel.kill()
must(server.url, *RETIRE, "--into", "0")
copies = glob.glob(cells[0] + "/**/*.pack", recursive=True) or give_up("nothing was copied")
may_pass.set()
time.sleep(15)
left = sum(map(os.path.exists, copies))
verdict(left < len(copies), f"of {len(copies)} packs that the retirement had copied, {left} are left")
