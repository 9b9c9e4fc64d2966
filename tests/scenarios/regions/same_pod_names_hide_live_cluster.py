#!/usr/bin/python3
"""`recover` takes a running cluster's databases with no word, if the new server has the same host name and address, as in a
second Kubernetes cluster. The first has lost its way to the pack store, and goes on committing.

Cause: a server that started deleted every contact with its host name and address. Control: it has another address.
"""

import os
import subprocess
import time
from pathlib import Path

from rig.network import add_machine
from rig.processes import sh, spawn
from rig.programs import command
from rig.script import CONTROL, TMP, need, verdict, wait_for

os.mkdir(TMP + "/bucket")
os.mkdir(TMP + "/nothing")
Path(TMP, "step.sql").write_text("CREATE TABLE t(a);")


def site(name, number, port):
    """Starts a server with a network and mounts of its own. Gives that, and what runs a command beside it."""
    enter = add_machine(name, f"10.9.{number}.2").split()
    words = command("serve", "--data", f"{TMP}/{name}", "--listen", f"127.0.0.1:{port}", "--packs", TMP + "/bucket")
    server = spawn([*enter, "unshare", "--mount", *words], stdout=subprocess.PIPE, stderr=open(TMP + "/log", "a"))
    need(server.stdout.readline(), "a server does not start")
    env = dict(os.environ, PAGEFOLD_URL=f"pagefold://127.0.0.1:{port}")

    def run(*words):
        return subprocess.run([*enter, *command(*words)], env=env, capture_output=True, text=True, stdin=subprocess.DEVNULL)

    return server, run


def contacts():
    return {name for _, _, names in os.walk(TMP + "/bucket/servers") for name in names}


server, east = site("east", 1, 7433)
for words in ("create", "shop"), ("sql", "shop", TMP + "/step.sql"), ("gc", "shop"):
    need((done := east(*words)).returncode == 0, done.stderr)
before = wait_for(contacts, 30) and contacts()
need(before, "it has left no contact")
sh(f"nsenter --mount --target {server.pid} mount --bind {TMP}/nothing {TMP}/bucket")

_, west = site("west", 2, 7434 if CONTROL else 7433)
need(wait_for(lambda: contacts() - before, 30), "the second has left no contact")
time.sleep(1)
done = west("recover")
need(done.returncode == 0 or "--accept-two-histories" in done.stderr, "no clear refusal: " + done.stderr)
verdict(done.returncode == 0, "it has asked for no word beside a running cluster: " + done.stdout)
