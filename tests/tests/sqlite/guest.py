"""Programs whose processes the extension must leave unharmed. The arguments are the extension and one's name."""

import contextlib
import ctypes
import os
import random
import signal
import socket
import sqlite3
import stat
import sys
import tempfile
import threading
import time

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def connect(parameters=""):
    return sqlite3.connect(f"file:db?vfs=pagefold{parameters}", uri=True, isolation_level=None)


def attempt(db, *statements):
    try:
        for sql in statements:
            db.execute(sql).fetchall()
    except sqlite3.OperationalError:
        db.rollback()


def block_a_signal():
    db = connect("&writers=one")
    db.execute("BEGIN IMMEDIATE")
    db.execute("UPDATE counter SET n = n + 1")
    assert len(os.listdir("/proc/self/task")) > 1, "the extension has started no thread"
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.kill(os.getpid(), signal.SIGTERM)
    db.execute("COMMIT")
    signal.sigwait([signal.SIGTERM])


def close_all_descriptors():
    def use():
        db = connect()
        db.execute("UPDATE counter SET n = n + 1")
        db.close()

    use()
    os.closerange(3, 1024)
    ours, theirs = socket.socketpair()
    logs = [tempfile.TemporaryFile(buffering=0) for _ in range(8)]
    use()
    ours.send(b"ours")
    assert theirs.recv(100) == b"ours"
    assert all(log.write(b"line") == log.tell() for log in logs)


def start_timer():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)


def commit_under_a_timer():
    """The third argument is the server's process. This ends only if the commit gives up on it."""
    db = connect()
    db.executescript("CREATE TABLE large(v); BEGIN; INSERT INTO large VALUES (randomblob(800000))")
    for name in os.listdir("/proc/self/fd"):
        if os.path.realpath(f"/proc/self/fd/{name}").count("socket:"):
            with socket.socket(fileno=os.dup(int(name))) as link:
                link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    os.kill(int(sys.argv[3]), signal.SIGSTOP)
    start_timer()
    attempt(db, "COMMIT")


def shake_hands_under_a_timer():
    silent = socket.create_server(("127.0.0.1", 0))
    start_timer()
    try:
        connect(f"&url=pagefolds://127.0.0.1:{silent.getsockname()[1]}")
    except sqlite3.OperationalError:
        return
    sys.exit("a silent server was opened")


def sockets():
    found = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                found.add(descriptor)
    return found


def fork_and_keep_no_socket():
    def in_child(check):
        child = os.fork()
        if not child:
            os._exit(0 if check() else 1)
        return os.waitpid(child, 0)[1] == 0

    before, db = sockets(), connect()
    db.execute("SELECT * FROM counter").fetchall()
    taken, end = sockets() - before, time.monotonic() + 20
    assert taken
    # A fork may catch another thread as it connects.
    while not in_child(lambda: sockets() == before):
        assert time.monotonic() < end, "the child keeps its parent's socket"
        time.sleep(0.1)
    db.execute("UPDATE counter SET n = 7")
    assert in_child(lambda: db.execute("SELECT n FROM counter").fetchall() == [(7,)])
    # A daemon's own socket may have been given the same number.
    own = socket.socket()
    os.dup2(own.fileno(), min(taken))
    assert in_child(lambda: min(taken) in sockets())


def fork_and_draw_random_numbers():
    inherited = connect()
    inherited.execute("CREATE TABLE drawn AS SELECT random() AS x")
    for get_connection in [connect] * 3 + [lambda: inherited] * 3:
        child = os.fork()
        if not child:
            db = get_connection()
            if db is inherited:
                # As with a local file, it is the opening of the journal that counts.
                db.execute("UPDATE counter SET n = n + 1")
            db.execute("INSERT INTO drawn VALUES (random())")
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
    assert inherited.execute("SELECT count(DISTINCT x) FROM drawn").fetchall() == [(7,)]


def fork_beside_threads():
    def work():
        db = connect()
        while True:
            row = f"WHERE id = {random.randrange(2, 300)}"
            attempt(db, "BEGIN", f"SELECT * FROM t {row}", f"UPDATE t SET n = n + 1 {row}", "COMMIT")

    inherited = connect()
    inherited.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, n)")
    inherited.execute("INSERT INTO t VALUES " + ", ".join(f"({id}, 0)" for id in range(300)))
    for _ in range(4):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(0.5)
    for _ in range(5):
        attempt(inherited, "UPDATE t SET n = n + 1 WHERE id = 1")
    # Nor must the fork catch SQLite's own mutexes: of random numbers, the main one, and those of memory, in its order.
    sqlite = ctypes.PyDLL("libsqlite3.so.0")
    sqlite.sqlite3_mutex_alloc.restype = ctypes.c_void_p
    mutexes = [ctypes.c_void_p(sqlite.sqlite3_mutex_alloc(number)) for number in (5, 2, 6, 7, 3)]
    end = time.monotonic() + 15
    while time.monotonic() < end:
        for mutex in mutexes:
            sqlite.sqlite3_mutex_enter(mutex)
        child = os.fork()
        for mutex in mutexes:
            sqlite.sqlite3_mutex_leave(mutex)
        if not child:
            signal.alarm(60)
            attempt(inherited, "UPDATE t SET n = n + 1 WHERE id = 1")
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0, "a child hung"


globals()[sys.argv[2]]()
os._exit(0)
