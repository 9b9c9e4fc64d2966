"""A network of the script's own, and faults in it."""

import contextlib
import math
import os
import socket
import time

from .processes import sh, spawn
from .programs import port_of
from .script import in_thread, need, run_again, wait_for


def own_network():
    """Runs the script again in network and mount namespaces of its own, unless that has been done."""
    if not os.environ.get("IN_OWN_NET"):
        run_again("unshare", "--net", "--mount", *["--map-root-user"] * (os.geteuid() != 0), IN_OWN_NET="1")
    sh("ip link set lo up")


def add_machine(link, address):
    """Makes a namespace at the far end of a new link, and returns what to put before a command to run it there."""
    holder = spawn("setpriv --pdeathsig KILL unshare --net sleep infinity".split())
    need(wait_for(lambda: open(f"/proc/{holder.pid}/comm").read() == "sleep\n", 10, 0.01), "no namespace")
    enter = f"nsenter --net --target {holder.pid} "
    sh(f"ip link add {link} type veth peer name eth0 netns {holder.pid}; ip link set {link} up")
    sh(enter + f"sh -ec 'ip link set lo up; ip address add {address}/24 dev eth0; ip link set eth0 up'")
    return enter


def firewall(into=(), out=()):
    """The input for `nft -f -` that adds these rules for packets that come and go."""
    chains = [
        f"chain {name} {{\ntype filter hook {hook} priority 0\n" + "".join(rule + "\n" for rule in rules) + "}\n"
        for name, hook, rules in [("coming", "input", into), ("going", "output", out)]
    ]
    return "table inet faults {\n" + "".join(chains) + "}\n"


def _change_firewall(text):
    need([name for _, name in socket.if_nameindex()] == ["lo"], "this needs a network namespace with only loopback")
    sh("nft -f -", input=text)


def drop_packets(*rules):
    """Drops what the rules match, in place of what was dropped before."""
    instead = firewall(into=[rule + " drop" for rule in rules]) if rules else ""
    _change_firewall("table inet faults\ndelete table inet faults\n" + instead)


def drop_leaving_packets(rule: str) -> None:
    """Drops what the rule matches before it is sent, until `heal`."""
    _change_firewall(firewall(out=[rule + " drop"]))


def cut_off(*addresses, how="drop"):
    """Stops all traffic to these ports of loopback, until `heal`."""
    ports = ", ".join(str(port_of(address)) for address in addresses)
    _change_firewall(firewall(out=[f"tcp dport {{ {ports} }} {how}"]))


def heal():
    drop_packets()


class Link:
    """A network to a server's port, which alters no byte. `sent` counts what has gone there, at up to `rate` bytes a second.

    Each piece takes `delay` seconds. From `cut` until `mend` it closes every connection.
    """

    def __init__(self, port, rate=math.inf, delay=0):
        self.listener, self.port, self.rate, self.sent = socket.create_server(("127.0.0.1", 0)), port, rate, 0
        self.delay, self.is_cut, self.sockets = delay, False, []
        self.url = f"pagefold://127.0.0.1:{self.listener.getsockname()[1]}"
        in_thread(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if self.is_cut:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", self.port))
            self.sockets += near, far
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_thread(self.carry, source, sink, source is near)

    def carry(self, source, sink, is_upward):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.is_cut:
                time.sleep(self.delay)
                sink.sendall(data)
                if is_upward:
                    self.sent += len(data)
                    time.sleep(len(data) / self.rate)
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self) -> None:
        self.is_cut = True
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def mend(self) -> None:
        self.is_cut = False
