"""Forks in the middle of a transaction, as a pre-forking server might, and adds to the counter."""

import os
import sqlite3
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def connect():
    return sqlite3.connect("file:db?vfs=pagefold", uri=True, isolation_level=None)


def add(db, times):
    for _ in range(10_000):
        try:
            db.execute("UPDATE counter SET n = n + 1")
            times -= 1
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY, error
        if times == 0:
            return
    raise TimeoutError


def fork(work):
    if pid := os.fork():
        return pid
    work()
    sys.exit(0)


def wait(pid):
    assert os.waitpid(pid, 0)[1] == 0


def commit_the_parents_transaction():
    try:
        writing.execute("COMMIT")
    except sqlite3.OperationalError:
        return
    sys.exit("a child committed its parent's transaction")


idle, writing = connect(), connect()
idle.execute("SELECT n FROM counter").fetchall()
writing.execute("BEGIN IMMEDIATE")
writing.execute("UPDATE counter SET n = n + 1000")
wait(fork(writing.close))
wait(fork(commit_the_parents_transaction))
writing.execute("COMMIT")

children = [fork(lambda: add(connect(), 20)) for _ in range(2)]
children += [fork(lambda: add(idle, 20)) for _ in range(2)]
add(idle, 20)
for child in children:
    wait(child)
