#!/usr/bin/python3
"""On `cluster up`, the manual's repair for three lost etcd disks fails: `recover` asks for a `--supervisor` that nothing names.

Cause: `replace_lost_groups` (cli/src/commands/recover.rs) learns the supervisor only from a server, and none starts without
etcd. Its port is the first plus the number of servers, which `cluster up` does not print.

Control: `--supervisor` with the first port plus 3.
"""

import os
import re
import shutil
import subprocess
import time

from rig.connections import connect
from rig.packages import must
from rig.processes import spawn
from rig.programs import command, pf
from rig.projects import said
from rig.script import CONTROL, TMP, need, verdict

os.environ["PAGEFOLD_URL"] = "pagefold://127.0.0.1:7433,127.0.0.1:7434,127.0.0.1:7435"


def up():
    return spawn(
        command("cluster", "up", "--data", TMP + "/cluster", "--port", 7433, "--packs", TMP + "/packs"),
        stdout=open(TMP + "/up", "w"),
        stderr=subprocess.STDOUT,
    )


def await_line(text):
    need(any(text in open(TMP + "/up").read() or time.sleep(0.2) for _ in range(200)), open(TMP + "/up").read()[-500:])


cluster = up()
await_line("PAGEFOLD_URL=")
connect("shop").executescript("CREATE TABLE t(a); INSERT INTO t VALUES (1)").connection.close()
must(pf("gc", "shop"))
cluster.terminate()
cluster.wait(40)
for n in range(3):
    shutil.rmtree(f"{TMP}/cluster/etcd{n}")
cluster = up()
await_line("all three disks of its group are empty")

named = re.findall(r"--supervisor (127\.0\.0\.1:\d+)", open(TMP + "/up").read())
tries = [["--supervisor", "127.0.0.1:7436"]] if CONTROL else [[], ["--supervisor", (named or ["127.0.0.1:7434"])[0]]]
errors = []
for options in tries:
    if (done := pf("recover", *options)).returncode == 0:
        break
    errors.append(said(done)[:110])
cluster.terminate()
cluster.wait(40)
verdict(len(errors) == len(tries), f"`pagefold recover` failed {len(errors)} times of {len(tries)}: {errors}")
