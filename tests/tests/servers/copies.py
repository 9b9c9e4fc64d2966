"""Keeps a connection while its server's folder is put back from a copy, and then uses it in a forked child."""

import os
import shutil
import sqlite3
import subprocess
import sys

extension, program, data, copy = sys.argv[1:]
address = os.environ["PAGEFOLD_URL"].split("//")[1]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension)


def serve():
    server = subprocess.Popen([program, "serve", "--data", data, "--listen", address], stdout=subprocess.PIPE)
    server.stdout.readline()
    return server


def connect(more=""):
    return sqlite3.connect(f"file:shop?vfs=pagefold{more}", uri=True, isolation_level=None)


def is_refused(db):
    try:
        db.execute("SELECT * FROM t").fetchall()
    except sqlite3.OperationalError:
        return "put back from a copy" in db.execute("PRAGMA pagefold_error").fetchone()[0]
    return False


server = serve()
try:
    inherited = connect()
    inherited.execute("INSERT INTO t(who) VALUES ('bob')")
    server.terminate()
    server.wait()
    shutil.rmtree(data)
    os.rename(copy, data)
    server = serve()
    connect("&token=another").execute("INSERT INTO t(who) VALUES ('eve')")
    if not (child := os.fork()):
        has_failed = is_refused(inherited)
        rows = connect().execute("SELECT who FROM t ORDER BY id").fetchall()
        os._exit(0 if has_failed and rows == [("ann",), ("eve",)] else 1)
    assert os.waitpid(child, 0)[1] == 0
finally:
    server.kill()
