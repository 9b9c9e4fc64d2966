"""Shared by the reproductions: throwaway servers, and a verdict. Any failure of the set-up exits with 2.

Run each as `SCRIPT BIN_FOLDER`, with a Python that can load extensions. `SCRIPT BIN_FOLDER control` leaves the trigger out.
"""

import atexit
import contextlib
import datetime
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


def say(url, *words):
    """Runs a command, and prints what it said."""
    done = pf(url, *words)
    print(
        ("$ pagefold {} -> {:.0f}\n{}").format(
            " ".join(map(str, words)), done.returncode, (done.stdout + done.stderr).strip()[-1500:]
        ),
        flush=True,
    )
    return done


def must(url, *words):
    done = pf(url, *words)
    return done.stdout if done.returncode == 0 else give_up(f"{words}: {done.stderr}")


def write(url, name, *statements):
    answer = elsewhere(url, name, *statements)
    return answer if isinstance(answer, list) else give_up(f"{name}: {answer}")


def wait_for(condition, seconds=30):
    end = time.time() + seconds
    while not (answer := condition()) and time.time() < end:
        time.sleep(0.2)
    return answer


def names(url, *more):
    return sorted(row["name"] for row in json.loads(must(url, "list", "--json", *more)))


def follow(source, follower, *more):
    """Starts `pagefold follow`. Its `said()` gives what it has printed so far."""
    path = tempfile.mktemp(dir=TMP)
    process = subprocess.Popen(
        [BIN + "/pagefold", "follow", "--from", source, *more],
        stdout=open(path, "a"),
        stderr=subprocess.STDOUT,
        env=dict(os.environ, PAGEFOLD_URL=follower),
    )
    children.append(process)
    process.said = lambda: open(path).read()
    return process


def etcd(folder, like=None):
    """Starts one etcd member, at the addresses of `like` if that is given."""
    clients, peers = like.urls if like else ("http://" + free_address(), "http://" + free_address())
    process = subprocess.Popen(
        [
            "etcd",
            "--data-dir",
            f"{TMP}/{folder}",
            "--listen-client-urls",
            clients,
            "--advertise-client-urls",
            clients,
            "--listen-peer-urls",
            peers,
            "--initial-advertise-peer-urls",
            peers,
            "--initial-cluster",
            "default=" + peers,
            "--initial-cluster-token",
            folder,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    children.append(process)
    process.urls, process.url = (clients, peers), clients
    return process


def spawn(url, *words, **env):
    """Starts a command. Its `said()` gives what it has printed so far."""
    path = tempfile.mktemp(dir=TMP)
    process = subprocess.Popen(
        [BIN + "/pagefold", *map(str, words)],
        stdout=open(path, "a"),
        stderr=subprocess.STDOUT,
        stdin=subprocess.DEVNULL,
        env=dict(os.environ, PAGEFOLD_URL=url, **env),
    )
    children.append(process)
    process.said = lambda: open(path).read()
    return process


def now():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def rows(url, name, sql, extra=""):
    """The rows of a query from a new connection, or the error's text."""
    db = None
    try:
        db = connect(url, name, extra)
        return [list(row) for row in db.execute(sql)]
    except sqlite3.Error as error:
        return str(error)
    finally:
        db and db.close()


def cut_off(*addresses, how="drop"):
    """Stops all traffic to these ports of loopback, until `heal`. It needs a network namespace of its own."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        give_up("this needs a network namespace with only loopback")
    ports = ", ".join(address.rsplit(":", 1)[1] for address in addresses)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table inet cut {{ chain out {{ type filter hook output priority 0; tcp dport {{ {ports} }} {how}; }}; }}\n",
    )


def heal():
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def previous():
    return os.environ.get("PREVIOUS") or give_up("set PREVIOUS to the programs of 5645dc8")


class using:
    """Within this, the programs of another folder are run."""

    def __init__(self, folder):
        self.folder = folder

    def __enter__(self):
        global BIN
        self.before, BIN = BIN, self.folder

    def __exit__(self, *_):
        global BIN
        BIN = self.before


def caught_up(following, seconds=40):
    """Waits until a `follow --json` has all up to now."""
    moment = now()

    def lines():
        return [json.loads(it) for it in following.said().splitlines() if it.startswith("{") and it.endswith("}")]

    return wait_for(lambda: any((it.get("through") or "") > moment and not it["copying"] for it in lines()), seconds)


def sync(source, follower, *more):
    """Runs `follow` until it has caught up."""
    following = follow(source.url, follower.url, "--json", *more)
    caught_up(following) or give_up("follow did not catch up: " + following.said()[-800:])
    time.sleep(1.5)
    kill_tree(following)


def make(cluster, name, number=1):
    write(cluster.url, name, "CREATE TABLE IF NOT EXISTS t(a)", (f"INSERT INTO t VALUES ({number:.0f})"))


def state(cluster):
    """Each live database's sum, and the names of the dropped ones."""
    return {name: elsewhere(cluster.url, name, "SELECT sum(a) FROM t") for name in names(cluster.url)}, names(
        cluster.url, "--dropped"
    )


def regions(*databases):
    source, follower = serve("source", free_address()), serve("follower", free_address())
    for name in databases:
        make(source, name)
    return source, follower


def lose(cluster, folder, part="commits"):
    kill_tree(cluster)
    shutil.rmtree(f"{TMP}/{folder}/{part}")
    return serve(folder, cluster.address)


BACKUP = TMP + "/backup"


def restored():
    """Recovers the backup into a new server. Gives the command's outcome, and the server."""
    fresh = serve(os.path.basename(tempfile.mktemp(dir=TMP)))
    return say(fresh.url, "recover", "--from", BACKUP), fresh
