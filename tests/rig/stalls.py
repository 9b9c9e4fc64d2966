"""A link that stalls at a chosen request."""

import contextlib
import socket
import threading

from rig.script import in_thread


class Stall:
    """A way to the server that passes so many of a command's writes, and holds the rest until `go` is set."""

    def __init__(self, port, passed):
        self.port = port
        self.listener, self.left = socket.create_server(("127.0.0.1", 0)), passed
        self.held, self.go = threading.Event(), threading.Event()
        self.url = f"pagefold://127.0.0.1:{self.listener.getsockname()[1]}"
        in_thread(self.accept)

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
            in_thread(self.carry, near, far, True)
            in_thread(self.carry, far, near, False)

    def carry(self, source, sink, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.left -= is_request
                if is_request and self.left < 0:
                    self.held.set()
                    self.go.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
