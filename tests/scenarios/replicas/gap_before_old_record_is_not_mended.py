#!/usr/bin/python3
"""All members of etcd lose a record from the middle of a log, and one has kept an earlier store with it. `recover` must put
it back though a server of protocol version 4 wrote the next record, which has no link to it.

Control: a server of this release wrote the log.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from rig.processes import kill as end
from rig.processes import run
from rig.script import BIN, TMP, verdict
from rig.site import need, pf, remove_record, spawn, sql, within
from rig.stored import stored

DATA, SUPERVISOR = Path(TMP, "data"), ("--supervisor", "127.0.0.1:7701")
os.environ["PAGEFOLD_URL"] = "pagefold://127.0.0.1:7700"


def start():
    words = ["cluster", "up", "--servers", 1, "--data", DATA, "--packs", TMP + "/packs", "--port", 7700]
    cluster = spawn([BIN + "/pagefold", *words], TMP + "/cluster.log")
    need(90, lambda: run([BIN + "/pagefold", "list"]).returncode == 0, "the cluster")
    return cluster


def lose_record():
    cluster = start()
    for statement in "CREATE TABLE t(x)", *(f"INSERT INTO t VALUES ({it})" for it in (1, 20, 300)):
        assert sql("shop", statement), sql.error
    info = json.loads(subprocess.check_output([BIN + "/pagefold", "info", "shop", "--json"]))
    nodes = json.loads((DATA / "nodes.json").read_text())
    # So that it folds nothing, while etcd writes its stores.
    os.kill(next(node["pid"] for node in nodes if node["role"] == "server"), signal.SIGSTOP)
    time.sleep(3)
    end(cluster), time.sleep(1)
    (DATA / "etcd2/kept").mkdir(exist_ok=True)
    shutil.copy(DATA / "etcd2/member/snap/db", DATA / "etcd2/kept/earlier.db")
    for member in range(3):
        assert remove_record(DATA / f"etcd{member}/member/snap/db", f"db/{info['id']}/log/{info['version'] - 1:016x}")


stored(lose_record, "data", "packs")
start()
pf("recover", *SUPERVISOR, limit=60)
is_whole = within(20, lambda: sql("shop", "SELECT sum(x) FROM t") == 321)
said = pf("verify", "shop").stderr.strip()
assert is_whole or "the log lacks version" in said, said
verdict(not is_whole, "it is whole again" if is_whole else f"after `recover`, `verify` says: {said}")
