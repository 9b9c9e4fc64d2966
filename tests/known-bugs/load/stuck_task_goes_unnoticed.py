#!/usr/bin/python3
"""One worker thread of a server stands still in the middle of a task, as in a deadlock. A database then takes no commit, while
`status` says that all is well and the supervisor restarts nothing.

A thread is held with ptrace as it works. Not every task matters, so it is tried until a writer is stuck.

Cause: a server gives a sign of life if each reactor, any one worker and its chores take a turn (journal/hung-servers.md).

Control: each thread is let go at once.
"""

import ctypes
import json
import os
import random
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

from rig.processes import children
from rig.programs import pf
from rig.script import BIN, TMP, in_thread, need, verdict
from rig.stores import connect

SEIZE, INTERRUPT, DETACH, ALL_CHILDREN = 0x4206, 0x4207, 17, 0x40000000
words = f"cluster up --servers 1 --data {TMP}/data --packs {TMP}/packs --port 7700".split()
children.append(subprocess.Popen([BIN + "/pagefold", *words], stdout=subprocess.PIPE, stderr=open(TMP + "/log", "a"), text=True))
os.environ["PAGEFOLD_URL"] = children[-1].stdout.readline().strip().split("=", 1)[1]
last_commit = {}


def keep_writing(name):
    db = connect(name, timeout=60)
    db.execute("CREATE TABLE t(a)")
    while True:
        try:
            db.execute("REPLACE INTO t(rowid, a) VALUES (1, randomblob(100))")
            last_commit[name] = time.monotonic()
        except sqlite3.Error:
            time.sleep(0.1)


def server():
    return next(it["pid"] for it in json.load(open(TMP + "/data/nodes.json")) if it["role"] == "server")


def ptrace(request, thread):
    return ctypes.CDLL(None).ptrace(request, thread, ctypes.c_void_p(), ctypes.c_void_p()) == 0


def hold_worker(pid):
    while True:
        try:
            task = random.choice([it for it in Path(f"/proc/{pid}/task").iterdir() if "tokio" in (it / "comm").read_text()])
            if (task / "stat").read_text().rsplit(")", 1)[1].split()[0] != "R":
                continue
        except OSError:
            continue
        need(ptrace(SEIZE, int(task.name)) and ptrace(INTERRUPT, int(task.name)), "ptrace is not allowed")
        os.waitpid(int(task.name), ALL_CHILDREN)
        if (task / "syscall").read_text().startswith("-1"):
            return int(task.name)
        ptrace(DETACH, int(task.name))


def longest_stall():
    return time.monotonic() - min(last_commit.values())


def is_well():
    return pf("status", "--supervisor", "127.0.0.1:7701").returncode == 0


[in_thread(keep_writing, f"shop{number}") for number in range(4)]
while len(last_commit) < 4 or not is_well():
    time.sleep(1)
for _ in range(40):
    pid = server()
    thread = hold_worker(pid)
    if "control" not in sys.argv[2:]:
        time.sleep(3)
        while 2 < longest_stall() < 60 and is_well():
            time.sleep(1)
        if longest_stall() >= 60 and server() == pid:
            stall = longest_stall()
            ptrace(DETACH, thread)
            verdict(True, f"a database has taken no commit for {stall:.0f} s, and `status` has succeeded throughout")
    ptrace(DETACH, thread)
    while longest_stall() > 1:
        time.sleep(0.2)
verdict(False, "each thread that held up a writer was noticed")
