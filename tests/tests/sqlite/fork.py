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

# This one is too large for memory, so its pages and its journal are in files that the child shares.
writing.executescript("""PRAGMA journal_mode = truncate; CREATE TABLE large(n, padding);
    WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 6000)
    INSERT INTO large SELECT 0, zeroblob(3000) FROM r""")
for sql in "BEGIN", "SAVEPOINT s", "UPDATE large SET n = 5":
    writing.execute(sql)
wait(fork(writing.close))
writing.execute("ROLLBACK TO s")
writing.execute("UPDATE large SET n = n + 2")
wait(fork(writing.close))
writing.execute("COMMIT")
assert idle.execute("SELECT DISTINCT n FROM large").fetchall() == [(2,)]

children = [fork(lambda: add(connect(), 20)) for _ in range(2)]
children += [fork(lambda: add(idle, 20)) for _ in range(2)]
add(idle, 20)
for child in children:
    wait(child)
