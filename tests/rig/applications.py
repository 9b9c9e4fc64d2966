"""For scripts about whole applications on one server: under `pagefold run`, or with a package and a rival writer."""

import os
import sqlite3
import subprocess
import sys
import textwrap

from . import processes
from .connections import connect
from .packages import with_node_package, with_python_package
from .programs import command, extension, free_port, serve_at, server_log
from .script import CONTROL, TMP, need

MODE = "control" if CONTROL else "trigger"

# Where `pagefold run` remembers things.
os.environ["XDG_STATE_HOME"] = TMP + "/.state"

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

DJANGO = """
import django
from django.conf import settings
settings.configure(SECRET_KEY='x', ALLOWED_HOSTS=['*'], ROOT_URLCONF='__main__',
            DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}},
    INSTALLED_APPS=['django.contrib.' + it for it in ('auth', 'contenttypes', 'sessions')],
    MIDDLEWARE=['django.contrib.sessions.middleware.SessionMiddleware',
            'django.contrib.auth.middleware.AuthenticationMiddleware']); django.setup()
from django.core.management import call_command
from django.contrib.auth.models import User, Group
from django.db import connection
from pagefold.django import concurrent, transaction
call_command('migrate', verbosity=0)
calls = []
def sell(line):
    "Its first call meets a rival, unless it has the lock."
    with connection.cursor() as c:
        c.execute('SELECT n FROM stock'); [(n,)] = c.fetchall()
        c.execute('UPDATE stock SET n = %s', [n - 1]); c.execute('INSERT INTO log VALUES (%s)', [str(line)])
    if not calls:
        subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold',
            '.timeout 300', 'UPDATE stock SET n = n + 50'], capture_output=True)
    calls.append(1)
"""


def spawn(words, **options):
    """Starts a process in a group of its own, which is killed at the end."""
    return processes.spawn(words, text=True, start_new_session=True, **options)


def serve(port=None, *more):
    """Starts a server in a group of its own, and points PAGEFOLD_URL at it."""
    return serve_at(port or free_port(), *more, start_new_session=True)


def shop(more=""):
    serve()
    db = connect("shop")
    db.executescript(
        "CREATE TABLE stock(id INTEGER PRIMARY KEY, n); INSERT INTO stock VALUES (1, 100); CREATE TABLE log(line);" + more
    )
    return db


def py(code, *more):
    return with_python_package(RIVAL + textwrap.dedent(code), MODE, *more)


def dj(code):
    os.environ["PAGEFOLD_WRITERS"] = "many"
    return py(DJANGO + textwrap.dedent(code))


def js(code, *more):
    return with_node_package(NODE + textwrap.dedent(code), MODE, *more)


def python(code, *arguments):
    return [sys.executable, "-u", "-c", textwrap.dedent(code), *arguments]


def under_run(files):
    """What to put before a command. With no patterns it runs on local files."""
    return command("run", "--looks-inside", "--files", files, "--") if files else []


def local(path, script=""):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    db = sqlite3.connect(path, isolation_level=None)
    db.executescript(script)
    return db


def failed(rows):
    return isinstance(rows, str) and rows.startswith("ERROR")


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
            self.do(f"extension({extension()!r})")
        self.opened = self.do(f"db = connect({name!r}, {timeout!r})")

    def send(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def answer(self):
        line = self.process.stdout.readline()
        need(line, "a child process has died: " + server_log()[-800:])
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
