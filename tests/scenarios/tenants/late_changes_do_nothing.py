#!/usr/bin/python3
"""Once a command has given up on a change, that change is never made, however late and often its request arrives.

Each command's links stall from one of its requests on, for each request in turn. When it has ended, the script looks, lets all
that was held through, twice, and looks again. A drop or a creation once had no expiry, and came after its caller had looked.
"""

import contextlib
import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import programs
from rig.by_url import must, pf, serve, write
from rig.script import in_thread, need, verdict

server = serve("server")
# Whether each needs a dropped database.
CHANGES = {
    "drop {0}": False,
    "drop {0} --forever --yes": False,
    "undrop {0}": True,
    "create {0}-new": False,
    "fork {0} {0}-new --same-tenant": False,
    "hold {0} --until +1h": False,
    "retention {0} 1h": False,
    "set {0} ids loose": False,
    "set {0} idle-lock 5s": False,
}


class Stall:
    """A way to the server that passes so many of a command's writes, and holds the rest."""

    def __init__(self, passed):
        self.listener, self.left, self.links = socket.create_server(("127.0.0.1", 0)), passed, []
        self.url = f"pagefold://127.0.0.1:{self.listener.getsockname()[1]}"
        in_thread(self.accept)

    def accept(self):
        while True:
            near, far, held = self.listener.accept()[0], socket.create_connection(("127.0.0.1", server.port)), []
            self.links.append((far, held))
            in_thread(self.forward, near, far, held)
            in_thread(self.answer, far, near)

    def forward(self, near, far, held):
        with contextlib.suppress(OSError):
            while data := near.recv(1 << 16):
                self.left -= 1
                held.append(data) if self.left < 0 else far.sendall(data)

    def answer(self, far, near):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                with contextlib.suppress(OSError):
                    near.sendall(data)

    def deliver(self):
        for far, held in self.links:
            with contextlib.suppress(OSError):
                far.sendall(b"".join(held + held[:1]))


def look(name):
    def one(done):
        return done.returncode or [json.loads(done.stdout)[it] for it in ("id", "held_until", "retention", "ids", "idle_lock")]

    return [one(pf(server.url, "info", it, "--json")) for it in (name, name + "-new")]


def sweep(number, words):
    """Returns how many of its runs gave up, and what changed afterwards."""
    for passed in itertools.count(1):
        write(server.url, name := f"shop{number}-{passed}", "CREATE TABLE t(x)")
        CHANGES[words] and must(server.url, "drop", name)
        stall = Stall(passed)
        done = programs.pf(*words.format(name).split(), PAGEFOLD_URL=stall.url, PAGEFOLD_TIMEOUT="1")
        if done.returncode == 0:
            return passed - 1, None
        need(passed < 60, f"{words} never succeeds: {done.stderr}")
        found = look(name)
        stall.deliver()
        time.sleep(0.3)
        if (later := look(name)) != found:
            return passed, f"`{words.format(name)}` gave up, and {found} then became {later}"
        # Only the report of a drop for good is left.
        if "--forever" in words and found == [1, 1]:
            return passed, None


with ThreadPoolExecutor(len(CHANGES)) as pool:
    counts, late = zip(*pool.map(sweep, itertools.count(), CHANGES), strict=True)
need(all(counts), f"some command was never stalled: {counts}")
verdict(any(late), "; ".join(filter(None, late)) or f"nothing came late in {sum(counts)} stalls")
