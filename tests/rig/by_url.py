"""For scripts with several clusters. Each function takes the URL of the one that it means."""

import json
import os
import sqlite3
import subprocess
import tempfile

from . import connections, processes, programs
from .programs import command, start, tell
from .script import TMP, give_up, give_up_if_a_thread_fails, succeeded

give_up_if_a_thread_fails()


def serve(folder, address="127.0.0.1:0", *more, **env):
    return start("serve", "--data", f"{TMP}/{folder}", "--listen", address, *more, env=dict(os.environ, **env))


def pf(url, *words):
    return programs.pf(*words, PAGEFOLD_URL=url)


def must(url, *words):
    return succeeded(pf(url, *words))


def say(url, *words):
    """Runs a command, and prints what it said."""
    return tell(pf(url, *words))


def spawn(url, *words, **env):
    """Starts a command. Its `said()` gives what it has printed so far."""
    path = tempfile.mktemp(dir=TMP)
    pipes = dict(stdin=subprocess.DEVNULL, stdout=open(path, "a"), stderr=subprocess.STDOUT)
    process = processes.spawn(command(*words), env=dict(os.environ, PAGEFOLD_URL=url, **env), **pipes)
    process.said = lambda: open(path).read()
    return process


def follow(source, follower, *more):
    """Starts `pagefold follow`, as `spawn` does."""
    return spawn(follower, "follow", "--from", source, *more)


def connect(url, name, extra="", **options):
    connections.load_extension()
    os.environ["PAGEFOLD_URL"] = url
    return connections.connect(name, extra, **options)


def elsewhere(url, name, *statements):
    """Runs statements in a new process, which has no cache. Returns the last one's rows, or the error's text."""
    return connections.in_new_process(name, statements, 5, PAGEFOLD_URL=url)


def write(url, name, *statements):
    answer = elsewhere(url, name, *statements)
    return answer if isinstance(answer, list) else give_up(f"{name}: {answer}")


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


def names(url, *more):
    return sorted(row["name"] for row in json.loads(must(url, "list", "--json", *more)))
