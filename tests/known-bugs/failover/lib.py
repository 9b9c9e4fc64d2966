"""Shared by the reproductions: throwaway servers, and a verdict. Any failure of the set-up exits with 2.

Run each as `SCRIPT BIN_FOLDER`, with a Python that can load extensions. `SCRIPT BIN_FOLDER control` leaves the trigger out.
"""

import atexit
import base64
import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

children = []


def give_up(why):
    print("SET-UP FAILED:", why, flush=True)
    clean()
    os._exit(2)


def clean():
    for process in children:
        kill_tree(process)
    shutil.rmtree(TMP, ignore_errors=True)


def kill_tree(process):
    """Kills a process that we started, and its children."""
    if process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        # The process, a thread or a child may end at any moment.
        for path in glob.glob(f"/proc/{process.pid}/task/*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path) as listed:
                for pid in listed.read().split():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(int(pid), signal.SIGKILL)
        process.kill()
    process.wait()


TMP = tempfile.mkdtemp(prefix="pagefold-bug-")
atexit.register(clean)
sys.excepthook = lambda *error: (traceback.print_exception(*error), give_up(repr(error[1])))
threading.excepthook = lambda e: sys.excepthook(e.exc_type, e.exc_value, e.exc_traceback)
BIN = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else give_up(f"usage: {sys.argv[0]} BIN_FOLDER [control]")
CONTROL = "control" in sys.argv[2:]
for variable in [name for name in os.environ if name.startswith("PAGEFOLD_")]:
    del os.environ[variable]


def pf(url, *words):
    return subprocess.run(
        [BIN + "/pagefold", *map(str, words)], capture_output=True, text=True, env=dict(os.environ, PAGEFOLD_URL=url), timeout=120
    )


def start(*words):
    """Starts a server or a cluster. Its URL is in the `url` of the process."""
    process = subprocess.Popen(
        [BIN + "/pagefold", *map(str, words)], stdout=subprocess.PIPE, stderr=open(TMP + "/log", "a"), text=True
    )
    children.append(process)
    process.url = process.stdout.readline().strip().split("=", 1)[1]
    process.address = process.url.split("//")[1]
    return process


def serve(folder, address="127.0.0.1:0", *more):
    return start("serve", "--data", f"{TMP}/{folder}", "--listen", address, *more)


def stop(process):
    process.terminate()
    process.wait(30)


_loader = None


def connect(url, name, extra="", **options):
    global _loader
    if not _loader:
        _loader = sqlite3.connect(":memory:")
        _loader.enable_load_extension(True)
        _loader.load_extension(BIN + "/libpagefold")
    os.environ["PAGEFOLD_URL"] = url
    return sqlite3.connect(f"file:{name}?vfs=pagefold{extra}", uri=True, isolation_level=None, **options)


ELSEWHERE = """
import json, sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
try:
    db = sqlite3.connect('file:%s?vfs=pagefold' % sys.argv[2], uri=True, isolation_level=None)
    print(json.dumps([db.execute(statement).fetchall() for statement in sys.argv[3:]][-1]))
except sqlite3.Error as error:
    print(json.dumps(str(error)))
"""


def elsewhere(url, name, *statements):
    """Runs statements in a new process, which has no cache. Returns the last one's rows, or the error's text."""
    done = subprocess.run(
        [sys.executable, "-c", ELSEWHERE, BIN, name, *statements],
        capture_output=True,
        text=True,
        env=dict(os.environ, PAGEFOLD_URL=url),
        timeout=120,
        check=True,
    )
    return json.loads(done.stdout)


def verdict(shown, text):
    print(("BUG: " if shown else "ok, not shown: ") + text, flush=True)
    clean()
    os._exit(1 if shown else 0)


_given_ports = set()


def free_address():
    """Never the same twice, since nothing may listen on an earlier one yet."""
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    if port in _given_ports:
        return free_address()
    _given_ports.add(port)
    return f"127.0.0.1:{port}"


def start_etcd(count=1):
    """Starts the members of an etcd, and returns their client addresses, the leader's first."""
    clients, peers = [free_address() for _ in range(count)], ["http://" + free_address() for _ in range(count)]
    for number, (client, peer) in enumerate(zip(clients, peers, strict=False)):
        children.append(
            subprocess.Popen(
                [
                    "etcd",
                    "--name",
                    (f"m{number:.0f}"),
                    "--data-dir",
                    (f"{TMP}/etcd{number:.0f}"),
                    "--listen-client-urls",
                    "http://" + client,
                    "--advertise-client-urls",
                    "http://" + client,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    ",".join(("m{:.0f}={}").format(*(it)) for it in enumerate(peers)),
                    "--max-request-bytes",
                    "33554432",
                    "--max-txn-ops",
                    "8192",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )

    def leads(client):
        status = json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{client}/v3/maintenance/status", b"{}", 5)
        )
        return status.get("leader") == status["header"]["member_id"]

    for _ in range(200):
        try:
            if any(map(leads, clients)):
                return sorted(clients, key=leads, reverse=True)
        except OSError:
            pass
        time.sleep(0.1)
    give_up("etcd did not start")


def port_of(address):
    return int(address.rsplit(":", 1)[1])


def start_servers(etcd, count, prefix="server"):
    """Servers on one etcd and one folder of packs, and a URL that names them all."""
    servers = [
        serve(
            (f"{prefix}-{number:.0f}"),
            free_address(),
            "--etcd",
            ",".join("http://" + it for it in etcd),
            "--packs",
            TMP + "/packs",
        )
        for number in range(count)
    ]
    return servers, "pagefold://" + ",".join(server.address for server in servers)


def move(url, name, server):
    for _ in range(20):
        done = pf(url, "move", name, server.address)
        if done.returncode == 0:
            return
        time.sleep(0.5)
    give_up(f"could not move {name}: {done.stderr}")


def drop_packets(*rules):
    """Has this network namespace drop what the rules match, in place of what it dropped before."""
    text = "table inet faults\ndelete table inet faults\n"
    if rules:
        text += "table inet faults {{\nchain input {{\ntype filter hook input priority 0\n{}}}\n}}\n".format(
            "".join(rule + " drop\n" for rule in rules)
        )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def why(db):
    return db.execute("PRAGMA pagefold_error").fetchone()[0]


def server_log():
    return open(TMP + "/log").read()


OTHER = """
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
db = sqlite3.connect('file:%s?vfs=pagefold&writers=one' % sys.argv[2], uri=True, isolation_level=None, timeout=30)
db.execute('SELECT * FROM orders').fetchall(), print('ready', flush=True), input()
db.execute('BEGIN IMMEDIATE'), db.execute("INSERT INTO orders(who) VALUES ('other')"), db.execute('COMMIT')
"""


def manifests(member):
    """The revision of each database's manifest, as one member of etcd has it. This only reads."""
    ask = json.dumps(
        dict(
            key=base64.b64encode(b"db/").decode(), range_end=base64.b64encode(b"db0").decode(), keys_only=True, serializable=True
        )
    )
    found = json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{member}/v3/kv/range", ask.encode(), 5)
    )["kvs"]
    return {it["key"]: it["mod_revision"] for it in found if base64.b64decode(it["key"]).endswith(b"/manifest")}


def commit_beside_failover(etcd, name, extra, hold, commit):
    """`hold` takes a reservation, and 16 other writers wait. Packets to the client port of etcd's leader are then dropped. 2 s
    later `commit` runs. The owner is killed once it has changed the manifest, or in the control half a second after `commit`
    began, and the outage then ends. Returns what `commit` gave, and the table."""
    servers, url = start_servers(etcd, 2, name)
    (
        elsewhere(url, name, "CREATE TABLE orders(id INTEGER PRIMARY KEY, who)"),
        time.sleep(3),
        move(url, name, servers[0]),
        pf(url, "move", name, "--auto"),
    )
    if elsewhere(url, name, "CREATE TABLE more(what)") != []:
        give_up("could not write")
    others = [
        subprocess.Popen(
            [sys.executable, "-c", OTHER, BIN, name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=dict(os.environ, PAGEFOLD_URL=url),
        )
        for _ in range(16)
    ]
    children.extend(others), [other.stdout.readline() for other in others]
    db = connect(url, name, extra, timeout=30)
    held = hold(db)
    [print(file=other.stdin, flush=True) for other in others], time.sleep(1.2)
    before = manifests(etcd[1])
    drop_packets(f"tcp dport {port_of(etcd[0]):.0f}"), time.sleep(2)

    def kill():
        while time.monotonic() < began + (0.5 if CONTROL else 4) and (CONTROL or manifests(etcd[1]) == before):
            time.sleep(0.02)
        servers[0].kill(), drop_packets()
        print(f"{name}: the owner was killed {time.monotonic() - began:.1f} s into the commit")

    began, killer = time.monotonic(), threading.Thread(target=kill)
    killer.start()
    outcome = commit(db, held)
    print(f"{name}: the commit ended after {time.monotonic() - began:.1f} s")
    killer.join(), [other.wait() for other in others]
    rows = elsewhere(url, name, "SELECT id, who FROM orders")
    servers[1].kill()
    return outcome, rows
