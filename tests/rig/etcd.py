"""Groups of etcd on loopback."""

import json
import time
import urllib.request

from .processes import spawn
from .programs import free_address
from .script import TMP, need, wait_for

# Those of docs/deploy.md.
SETTINGS = [
    "--max-request-bytes=9437184",
    "--max-txn-ops=4096",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5s",
    "--heartbeat-interval=30",
    "--election-timeout=300",
    "--pre-vote",
]


def start_member(folder, urls, *more, name="default", group=None):
    """`urls` are those for clients and for peers. The process has them, and the first as its `url`."""
    clients, peers = urls
    words = ["etcd", "--name", name, "--data-dir", f"{TMP}/{folder}", "--initial-cluster", group or f"{name}={peers}"]
    words += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
    words += ["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]
    log = open(TMP + "/etcd.log", "a")
    process = spawn([*words, *more], stdout=log, stderr=log)
    process.urls, process.url = urls, clients
    return process


def start_members(members, *more):
    """Starts a group, given the folder and the URLs of each member."""
    group = ",".join(f"{folder}={peers}" for folder, (_, peers) in members.items())
    return [start_member(folder, urls, *more, name=folder, group=group) for folder, urls in members.items()]


def ask(url, question=None):
    """An answer of etcd's gateway, or nothing if it is out of reach."""
    try:
        return json.load(urllib.request.urlopen(url, None if question is None else json.dumps(question).encode(), 5))
    except OSError:
        return {}


def until_healthy(member):
    need(wait_for(lambda: ask(member.url + "/health").get("health") == "true", 30, 0.1), "etcd did not start")
    return member


def free_urls():
    return "http://" + free_address(), "http://" + free_address()


def _urls_at(port):
    return f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"


def etcd(folder, like=None, *more):
    """Starts a group of one member, at the addresses of `like` if that is given. It does not wait."""
    return start_member(folder, like.urls if like else free_urls(), "--initial-cluster-token", folder, *more)


def etcd_at(port, *more):
    """Starts a group of one member on the folder etcdPORT, waits for it, and returns its process and URL."""
    member = until_healthy(start_member(f"etcd{port}", _urls_at(port), *SETTINGS, *more))
    return member, member.url


def etcd_group(*ports):
    """Starts a group with a member on each port, and returns their processes and URLs."""
    members = start_members({f"etcd{port}": _urls_at(port) for port in ports}, *SETTINGS)
    time.sleep(4)
    return members, [member.url for member in members]
