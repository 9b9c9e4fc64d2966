"""Shared by the tests of the previous release's extension, which is in $PREVIOUS, with this release's servers.

Run each as `SCRIPT BIN_FOLDER [control]`. Any failure of the set-up exits with 2.
"""

import atexit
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
EXTENSIONS = os.environ["PREVIOUS"]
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
        _loader.load_extension(EXTENSIONS + "/libpagefold")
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
        [sys.executable, "-c", ELSEWHERE, EXTENSIONS, name, *statements],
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


SERIES = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < %d) "


def stats(db):
    return json.loads(db.execute("PRAGMA pagefold_stats").fetchone()[0])


class Link:
    """A network that alters no byte. `sent` counts what has gone to the server, at up to `rate` bytes a second.

    Once `reset_after` is a number, the next message of at least that many bytes is delivered, and its answer is lost.
    """

    def __init__(self, target=None, rate=None):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.url, self.target, self.rate = "pagefold://" + self.address, target, rate
        self.sent, self.reset_after, self.resets, self.totals = 0, None, 0, {}
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", int(self.target.split(":")[1])))
            except OSError:
                near.close()
                continue
            broken = threading.Event()
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(source, sink, source is near, broken), daemon=True).start()

    def carry(self, source, sink, is_upward, broken):
        try:
            while data := source.recv(1 << 16):
                if is_upward and self.reset_after and len(data) >= self.reset_after and not self.is_bulk(source):
                    self.reset_after, self.resets = None, self.resets + 1
                    broken.set(), sink.sendall(data), time.sleep(0.2)
                    break
                if not broken.is_set():
                    sink.sendall(data)
                if is_upward:
                    self.sent += len(data)
                    self.totals[source] = self.totals.get(source, 0) + len(data)
                    time.sleep(len(data) / self.rate if self.rate else 0)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def is_bulk(self, source):
        return self.totals.get(source, 0) > 1 << 19


def serve_behind_link(folder, rate=None):
    link = Link(rate=rate)
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        link.target = f"127.0.0.1:{probe.getsockname()[1]}"
    link.server = serve(folder, link.target, "--advertise", link.address)
    return link


def batch_beside_index_build(before=lambda link: None, before_first_update=lambda link: None):
    """A loop lengthens rows while it reads a cursor, as another process sends a new index. Gives the verdict."""
    link = serve_behind_link("data")
    if (
        elsewhere(
            link.url,
            "shop",
            "CREATE TABLE events(id INTEGER PRIMARY KEY, what)",
            "CREATE TABLE docs(id INTEGER PRIMARY KEY, body)",
            "CREATE TABLE todo(id INTEGER PRIMARY KEY)",
            SERIES % 100000 + "INSERT INTO events SELECT i, hex(randomblob(60)) FROM q",
            "INSERT INTO docs SELECT id, 'draft of a document' FROM events LIMIT 200",
            "INSERT INTO todo SELECT id FROM docs",
        )
        != []
    ):
        give_up("could not fill shop")
    before(link)
    db = connect(link.url, "shop", timeout=20)
    for number in range(1500):  # the file has not grown lately
        db.execute("UPDATE docs SET body = ? WHERE id = 200", [f"{number:019}"])
    link.rate, sent, built = 3e6, link.sent, []
    builder = threading.Thread(target=lambda: built.append(elsewhere(link.url, "shop", "CREATE INDEX by_what ON events(what)")))
    builder.start()
    while link.sent < sent + 1e6 and not built:
        time.sleep(0.01)
    body, saved, cursor = lambda id: f"{id:07} " * 530, [], db.execute("SELECT id FROM todo WHERE id <= 8")
    before_first_update(link)
    try:
        for (id,) in cursor:
            db.execute("UPDATE docs SET body = ? WHERE id = ?", [body(id), id])
            saved.append(id)
    except sqlite3.OperationalError as error:
        print("the loop ended with:", error)
    cursor.close()
    if built or not saved:
        give_up("the loop did not write during the build")
    builder.join()
    link.rate = None
    lost = [id for id in saved if elsewhere(link.url, "shop", f"SELECT body FROM docs WHERE id = {id}") != [[body(id)]]]
    check = elsewhere(link.url, "shop", "PRAGMA integrity_check(3)")
    verdict(
        lost or check != [["ok"]],
        f"the updates of rows {saved} were acknowledged, and those of {lost} cannot be read back. integrity_check: {check}",
    )


OTHER_WRITER = """
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
db = sqlite3.connect('file:shop?vfs=pagefold', uri=True, isolation_level=None, timeout=20)
for statement in sys.stdin:
    db.execute(statement).fetchall()
    print('done', flush=True)
"""


def write_beside_neighbour(last_statement):
    """A transaction reads and updates row 1. Another process commits to row 2. The first runs one more statement."""
    url = serve("data").url
    db = connect(url, "shop", timeout=20)
    db.executescript(
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, state); CREATE TABLE events(id INTEGER PRIMARY KEY, what);"
        + SERIES % 10
        + "INSERT INTO orders SELECT i, 'new' FROM q;"
        + SERIES % 60000
        + "INSERT INTO events SELECT i, hex(randomblob(50)) FROM q"
    )
    other = subprocess.Popen(
        [sys.executable, "-c", OTHER_WRITER, EXTENSIONS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    children.append(other)

    def in_other(statement):
        print(statement, file=other.stdin, flush=True)
        other.stdout.readline() == "done\n" or give_up("the other process could not run " + statement)

    for _ in range(2):  # two writers overlap, after which the database counts as one with several
        db.execute("BEGIN IMMEDIATE"), in_other("BEGIN IMMEDIATE"), db.execute("ROLLBACK"), in_other("ROLLBACK")
    db.execute("BEGIN IMMEDIATE" if CONTROL else "BEGIN")
    db.execute("SELECT state FROM orders WHERE id = 1").fetchall()
    db.execute("UPDATE orders SET state = 'sent to the customer' WHERE id = 1")
    in_other("UPDATE orders SET state = 'paid in full' WHERE id = 2")
    try:
        db.execute(last_statement), db.execute("COMMIT")
        outcome, first = "succeeded", "sent to the customer"
    except sqlite3.OperationalError as error:
        error.sqlite_errorcode & 255 == sqlite3.SQLITE_BUSY or give_up(repr(error))
        db.rollback()
        outcome, first = "was busy", "new"
    rows, check = (
        elsewhere(url, "shop", "SELECT id, state FROM orders LIMIT 3"),
        elsewhere(url, "shop", "PRAGMA integrity_check(3)"),
    )
    verdict(
        rows != [[1, first], [2, "paid in full"], [3, "new"]] or check != [["ok"]],
        f"the transaction {outcome}. A new process reads {rows}. integrity_check: {check}",
    )
