"""Both clusters have TLS, and `recover` still calls the old one in clear text. The call is signed, and has only databases' ids.
The old server is behind a forwarder, which notes how each connection begins. Cause: the clusters need share no key or authority,
only their pack store. See journal/bugs/call-takes-any-answer.md. Control: only a client calls.
"""

import contextlib
import os
import socket
import subprocess
import threading

from rig.by_url import must, serve, write
from rig.etcd import etcd
from rig.programs import free_address
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

TLS_HANDSHAKE = b"\x16"
listener, address, openings = socket.create_server(("127.0.0.1", 0)), free_address(), []


def carry(source, sink, is_call):
    with contextlib.suppress(OSError):
        if is_call and (first := source.recv(1, socket.MSG_PEEK)):
            openings.append(first)
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def accept():
    while True:
        with contextlib.suppress(OSError):
            near, far = listener.accept()[0], socket.create_connection(address.split(":"))
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=carry, args=ends, daemon=True).start()


CERTIFY = "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=db"
subprocess.run([*CERTIFY.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=TMP, check=True, capture_output=True)
os.environ.update(PAGEFOLD_TLS_CERT=TMP + "/tls.pem", PAGEFOLD_TLS_KEY=TMP + "/tls.key", PAGEFOLD_CA=TMP + "/tls.pem")
threading.Thread(target=accept, daemon=True).start()
packs, forwarder = TMP + "/packs", f"127.0.0.1:{listener.getsockname()[1]}"
os.mkdir(packs)
serve("old", address, "--etcd", etcd("etcd").url, "--packs", packs, "--advertise", forwarder)
write("pagefolds://" + forwarder, "shop", "CREATE TABLE t(v)")
must("pagefolds://" + forwarder, "gc", "shop")
if not wait_for(lambda: os.path.isdir(packs + "/servers")) or set(openings) != {TLS_HANDSHAKE}:
    give_up("the old server has left no address, or its clients do not use TLS")
if not CONTROL:
    must(serve("new", "127.0.0.1:0", "--etcd", etcd("new-etcd").url, "--packs", packs).url, "recover", "--accept-two-histories")
clear = len(openings) - openings.count(TLS_HANDSHAKE)
verdict(clear > 0, f"{clear} of {len(openings)} connections to the old server had no TLS")
