#!/usr/bin/python3
"""A backup's folder is unmounted for a moment while `recover` reads it. The command calls sound packs missing.

Cause: only `backup` looked for the backup's marker around each request (recovery/src/anchored.rs).
Control: the folder stays.
"""

import glob
import os
import signal
import time

from rig.by_url import connect, must, names, pf, rows, serve, spawn
from rig.processes import kill_tree
from rig.regions import BACKUP
from rig.script import CONTROL, TMP, verdict


def step():
    recovery.send_signal(signal.SIGCONT)
    time.sleep(0.002)
    recovery.send_signal(signal.SIGSTOP)
    time.sleep(0.02)


source = serve("source")
NAMES = [f"shop{number}" for number in range(40)]
for name in NAMES:
    db = connect(source.url, name)
    db.execute("CREATE TABLE t AS SELECT randomblob(50000) AS a")
    db.close()
must(source.url, "backup", "--to", BACKUP)
for steps in range(1, 7):
    fresh = serve(f"fresh{steps}")
    recovery = spawn(fresh.url, "recover", "--from", BACKUP)
    while recovery.poll() is None and not glob.glob(f"{TMP}/fresh{steps}/packs/*/*/*.pack"):
        step()
    if not CONTROL:
        os.rename(BACKUP, TMP + "/away")
        os.mkdir(BACKUP)
        for _ in range(steps):
            step()
        os.rename(TMP + "/away", BACKUP)
    recovery.send_signal(signal.SIGCONT)
    recovery.wait(120)
    again = pf(fresh.url, "recover", "--from", BACKUP)
    whole = [name for name in names(fresh.url) if rows(fresh.url, name, "SELECT length(hex(a)) FROM t") == [[100000]]]
    if "missing" in recovery.said() or "damaged" in recovery.said() or again.returncode != 0 or len(whole) < len(NAMES):
        verdict(True, f"{recovery.said()[-800:]}The next run exits with {again.returncode}, and {len(whole)} databases are whole")
    kill_tree(fresh)
verdict(False, "no pack was blamed, and all databases came back whole")
