"""The command, of this release or of another."""

import os
import socket
import subprocess

from .processes import call, spawn
from .script import BIN, TMP, give_up, need

_folders = [BIN]
_given_ports = set()


class using:
    """Within this, the programs of another folder are run."""

    def __init__(self, folder):
        self.folder = folder

    def __enter__(self):
        _folders.append(self.folder)

    def __exit__(self, *_):
        _folders.pop()


def previous():
    """The folder of the last release's programs."""
    return os.environ.get("PREVIOUS") or give_up("set PREVIOUS to what scripts/build-previous-release prints")


def command(*words, bin=None):
    return [(bin or _folders[-1]) + "/pagefold", *words]


def extension():
    return _folders[-1] + "/libpagefold"


def pf(*words, bin=None, **options):
    """Runs the command. The options are those of `call`."""
    return call(command(*words, bin=bin), **options)


def tell(done):
    """Prints a command with its outcome."""
    said = (done.stdout + done.stderr).strip()[-1500:]
    print(f"$ pagefold {' '.join(done.args[1:])} -> {done.returncode}\n{said}", flush=True)
    return done


def free_port():
    """Never the same twice, since nothing may listen on an earlier one yet."""
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    if port in _given_ports:
        return free_port()
    _given_ports.add(port)
    return port


def free_address():
    return f"127.0.0.1:{free_port()}"


def port_of(address):
    return int(address.rsplit(":", 1)[1])


def server_log():
    """What all servers have logged."""
    return open(TMP + "/log").read()


def start(*words, bin=None, **options):
    """Starts a server or a cluster, and waits for it. The process has its `url`, `address` and first `port`."""
    process = spawn(command(*words, bin=bin), stdout=subprocess.PIPE, stderr=open(TMP + "/log", "a"), text=True, **options)
    line = process.stdout.readline().strip()
    need("=" in line, "the server did not start: " + server_log()[-500:])
    process.url = line.split("=", 1)[1]
    process.address = process.url.split("//")[1]
    process.port = port_of(process.address.split(",")[0])
    return process


def use(server):
    """Points PAGEFOLD_URL at it."""
    os.environ["PAGEFOLD_URL"] = server.url
    return server


def serve_at(port, *more, data=None, **options):
    """Starts a server on loopback, and points PAGEFOLD_URL at it. The options are those of `start`."""
    return use(start("serve", "--data", data or TMP + "/data", "--listen", f"127.0.0.1:{port}", *more, **options))


def serve(*more, port=0, data="data"):
    """The same on any port, with a folder that is named from TMP."""
    return serve_at(port, *more, data=f"{TMP}/{data}")
