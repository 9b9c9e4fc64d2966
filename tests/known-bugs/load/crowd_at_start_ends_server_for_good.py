#!/usr/bin/python3
"""A server that restarts among more clients than it may have open files never serves a database again, though they have all
left.

`status` succeeds meanwhile. It is a race, so this makes up to four crashes.

Cause: `accept` (server/src/net/mod.rs) lets the returning clients take every descriptor. The first takeover then makes the
runtime of the leases, and panics for want of one (server/src/ownership/lease.rs). That is inside a `LazyLock`, which stays
poisoned, so each later takeover panics too.

Control: the same, with a limit that has room for all.
"""

import contextlib
import glob
import multiprocessing
import os
import random
import signal
import sqlite3
import subprocess
import time

from rig.connections import attempt, connect, failed, in_new_process
from rig.processes import kill_tree, send, spawn
from rig.programs import command, pf
from rig.script import CONTROL, TMP, cleanups, need, verdict

FILES = 256
CLIENTS_AT_ONCE, SECONDS_BETWEEN_REQUESTS = FILES * 3 // 2, 3


def cluster_up():
    limit = ["prlimit", f"--nofile={4 * FILES if CONTROL else FILES}"]
    words = command("cluster", "up", "--data", TMP + "/cluster", "--servers", 1, "--packs", TMP + "/packs")
    process = spawn([*limit, *words], stdout=subprocess.PIPE, stderr=open(TMP + "/log", "a"), text=True)
    os.environ["PAGEFOLD_URL"] = process.stdout.readline().strip().split("=", 1)[1]
    return process


def panics():
    logs = glob.glob(TMP + "/cluster/**/*server*.log", recursive=True)
    return sum(open(it, errors="replace").read().count("panicked") for it in logs)


def client():
    """It reads or writes now and then, and tries again until it succeeds."""
    db = connect("shop", timeout=30)
    while True:
        time.sleep(random.uniform(0.5, 1.5) * SECONDS_BETWEEN_REQUESTS)
        sql = random.choice(["INSERT INTO t VALUES (random(), randomblob(200))", "SELECT count(*) FROM t WHERE k = 1"])
        while failed(attempt(db, sql)):
            time.sleep(0.05)


def crowd():
    for _ in range(CLIENTS_AT_ONCE - 1):
        if os.fork() == 0:
            break
    while True:
        with contextlib.suppress(sqlite3.Error):
            client()
        time.sleep(0.05)


cluster = cluster_up()
need(in_new_process("shop", ["CREATE TABLE t(k INTEGER PRIMARY KEY, v)"], 5) == [], "no table")
load = multiprocessing.get_context("fork").Process(target=lambda: (os.setsid(), crowd()))
load.start()
cleanups.append(lambda: send(-load.pid, signal.SIGKILL))
for _ in range(4):
    time.sleep(3)
    kill_tree(cluster)
    cluster = cluster_up()
    time.sleep(3)
    if panics():
        break
send(-load.pid, signal.SIGKILL)
time.sleep(10)
answer = in_new_process("shop", ["SELECT count(*) > 0 FROM t"], 5)
verdict(
    answer != [[1]],
    "with the crowd gone, a lone client gets {}; the server has panicked {} times, and `status` exits with {}".format(
        answer, panics(), pf("status").returncode
    ),
)
