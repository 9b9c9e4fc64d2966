"""Shared by the reproductions: a throwaway server, `pagefold run`, and the packages in clients/.

Each script exits 1 while its bug shows, 0 once the behaviour is right, and 2 if it could not tell.

Those that use Django, SQLAlchemy or Node need two folders:
  PAGEFOLD_CLIENTS  the repository's clients/                     (default: BIN_FOLDER/../../clients)
  CLIENT_PACKAGES   what scripts/install-clients makes, with python/ and node_modules/
                                                                  (default: BIN_FOLDER/../clients)
"""

import atexit
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import textwrap
import traceback


def cannot(why):
    print("CANNOT TELL: " + str(why))
    sys.exit(2)


def _crashed(*error):
    traceback.print_exception(*error)
    print("CANNOT TELL: the script itself failed", flush=True)
    clean()
    os._exit(2)


if len(sys.argv) < 2:
    cannot(f"usage: {sys.argv[0]} BIN_FOLDER")
sys.excepthook = _crashed
sys.dont_write_bytecode = True
BIN = os.path.abspath(sys.argv[1])
TMP = os.path.realpath(tempfile.mkdtemp(prefix="pagefold-bug-"))
CLIENTS = os.path.abspath(os.environ.get("PAGEFOLD_CLIENTS", BIN + "/../../clients"))
PACKAGES = os.path.abspath(os.environ.get("CLIENT_PACKAGES", BIN + "/../clients"))
os.environ["XDG_STATE_HOME"] = TMP + "/.state"
children, ME = [], os.getpid()
for _name in ("PAGEFOLD_FILES", "PAGEFOLD_WRITERS", "PAGEFOLD_TOKEN"):
    os.environ.pop(_name, None)


@atexit.register
def clean():
    if os.getpid() == ME:
        for p in children:
            if p.poll() is None:
                try:
                    os.killpg(p.pid, signal.SIGKILL)
                except ProcessLookupError:
                    p.kill()
            p.wait()
        shutil.rmtree(TMP, ignore_errors=True)


def need(condition, why):
    if not condition:
        cannot(why)


def verdict(shown, text):
    print(("BUG: " if shown else "ok, not shown: ") + text)
    sys.exit(1 if shown else 0)


def spawn(words, **options):
    """Starts a process in a group of its own, which is killed at the end."""
    p = subprocess.Popen([*map(str, words)], text=True, start_new_session=True, **options)
    children.append(p)
    return p


def call(words, cwd=None, input=None, timeout=120, **env):
    return subprocess.run(
        [*map(str, words)], capture_output=True, text=True, cwd=cwd, input=input, env=dict(os.environ, **env), timeout=timeout
    )


def pf(*words, **options):
    return call([BIN + "/pagefold", *words], **options)


def must(done):
    need(done.returncode == 0, f"{done.args[:3]} failed: {(done.stdout + done.stderr)[-1500:]}")
    return done.stdout.strip()


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def serve(port=None, *more):
    port = port or free_port()
    p = spawn(
        [BIN + "/pagefold", "serve", "--data", TMP + "/data", "--listen", (f"127.0.0.1:{port:.0f}"), *more],
        stdout=subprocess.PIPE,
        stderr=open(TMP + "/log", "a"),
    )
    line = p.stdout.readline()
    need("=" in line, "the server did not start")
    os.environ["PAGEFOLD_URL"], p.port = line.strip().split("=", 1)[1], port
    return p


def under_run(files):
    """What to put before a command. With no patterns it runs on local files."""
    return [BIN + "/pagefold", "run", "--looks-inside", "--files", files, "--"] if files else []


def python(code, *arguments):
    return [sys.executable, "-u", "-c", textwrap.dedent(code), *arguments]


class Shell:
    """Another process with SQLite connections, which evaluates one line of Python at a time."""

    LOOP = """
        import os, sqlite3, sys, time
        def extension(path):
            db = sqlite3.connect(':memory:'); db.enable_load_extension(True); db.load_extension(path)
        def connect(name, timeout=5):
            return sqlite3.connect(name, uri=True, isolation_level=None, timeout=timeout)
        for line in sys.stdin:
            try:
                try: code = compile(line, 'line', 'eval')
                except SyntaxError: code = compile(line, 'line', 'exec')
                print(repr(eval(code)))
            except sqlite3.Error as error:
                print(repr('ERROR %s: %s' % (getattr(error, 'sqlite_errorname', ''), error)))
    """

    def __init__(self, name, files=None, timeout=5, cwd=None):
        self.process = spawn(
            under_run(files) + python(self.LOOP),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            cwd=cwd or TMP,
            stderr=open(TMP + "/log", "a"),
        )
        if "vfs=pagefold" in name:
            self.do(("extension({!r})").format(BIN + "/libpagefold"))
        self.opened = self.do(f"db = connect({name!r}, {timeout!r})")

    def send(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def answer(self):
        line = self.process.stdout.readline()
        need(line, "a child process has died: " + open(TMP + "/log").read()[-800:])
        return eval(line)

    def do(self, line):
        self.send(line)
        return self.answer()

    def start(self, sql):
        self.send(f"db.execute({sql!r}).fetchall()")

    def sql(self, sql):
        """Its rows, or a text that starts with ERROR."""
        self.start(sql)
        return self.answer()

    def must(self, *statements):
        for sql in statements:
            rows = self.sql(sql)
            need(not failed(rows), f"{sql}: {rows}")
        return rows


def failed(rows):
    return isinstance(rows, str) and rows.startswith("ERROR")


_loader = []


def connect(name, extra="", **options):
    if not _loader:
        _loader.append(sqlite3.connect(":memory:"))
        _loader[0].enable_load_extension(True)
        _loader[0].load_extension(BIN + "/libpagefold")
    return sqlite3.connect(f"file:{name}?vfs=pagefold{extra}", uri=True, isolation_level=None, **options)


def local(path, script=""):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    db = sqlite3.connect(path, isolation_level=None)
    db.executescript(script)
    return db


def _package(source, place):
    need(os.path.isdir(source), "set PAGEFOLD_CLIENTS to the clients/ of the repository")
    if not os.path.exists(place):
        shutil.copytree(source, place, ignore=shutil.ignore_patterns("*.so", "__pycache__", "node_modules"))
        os.symlink(BIN + "/libpagefold.so", place + "/libpagefold.so")


def with_python_package(code, *arguments, **options):
    """Runs a program that can import pagefold, Django and SQLAlchemy."""
    interpreter = PACKAGES + "/python/bin/python"
    need(os.path.exists(interpreter), "run scripts/install-clients, or set CLIENT_PACKAGES")
    _package(CLIENTS + "/python/pagefold", TMP + "/site/pagefold")
    open(TMP + "/program.py", "w").write(textwrap.dedent(code))
    return call([interpreter, TMP + "/program.py", *arguments], cwd=TMP, PYTHONPATH=TMP + "/site", **options)


def with_node_package(code, *arguments, before=(), **options):
    """Runs a program that can require pagefold and better-sqlite3."""
    need(os.path.isdir(PACKAGES + "/node_modules/better-sqlite3"), "run scripts/install-clients, or set CLIENT_PACKAGES")
    _package(CLIENTS + "/node", TMP + "/node_modules/pagefold")
    open(TMP + "/program.js", "w").write(textwrap.dedent(code))
    return call([*before, "node", TMP + "/program.js", *arguments], cwd=TMP, NODE_PATH=PACKAGES + "/node_modules", **options)


CONTROL = sys.argv[2:] == ["control"]
MODE = "control" if CONTROL else "trigger"

# Another process's write, for a Python program.
RIVAL = """
import subprocess, sys, pagefold
CONTROL = sys.argv[1] == 'control'
def rival(sql, name='shop'):
    subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:%s?vfs=pagefold' % name,
        '.timeout 3000', sql], check=True)
"""
NODE = """
const Database = require("better-sqlite3"), pagefold = require("pagefold"), CONTROL = process.argv[2] === "control";
pagefold.load({ files: "!local.sqlite,shop.db=shop", writers: "many" });
const makeKnex = (filename = "shop.db") => require("knex")({ client: "better-sqlite3", connection: { filename },
    useNullAsDefault: true });
const rival = (sql) => require("child_process").execFileSync("sqlite3", [":memory:",
    ".load node_modules/pagefold/libpagefold.so", ".open file:shop?vfs=pagefold", sql]);
const sleep = require("timers/promises").setTimeout;
"""


def py(code, *more):
    return with_python_package(RIVAL + textwrap.dedent(code), MODE, *more)


def js(code, *more):
    return with_node_package(NODE + textwrap.dedent(code), MODE, *more)


def shop(more=""):
    serve()
    db = connect("shop")
    db.executescript(
        "CREATE TABLE stock(id INTEGER PRIMARY KEY, n); INSERT INTO stock VALUES (1, 100); CREATE TABLE log(line);" + more
    )
    return db
