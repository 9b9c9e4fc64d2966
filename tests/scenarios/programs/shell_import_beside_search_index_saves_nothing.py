#!/usr/bin/python3
"""The shell's `.import` exits with 0 and saves no row, if a trigger feeds FTS5 or an R*Tree and another writer commits.

Cause: it was known by the second newest statement, and the module's own are newer than its INSERT. The control has no trigger.
"""

import os
import subprocess
import time

from rig.applications import serve, spawn
from rig.c_interface import elsewhere
from rig.connections import attempt, connect
from rig.programs import extension
from rig.script import CONTROL, TMP, verdict

ROWS = 2000
MODULES = {
    "fts5": ("fts5(name, content=guests)", "found(rowid, name) VALUES (new.rowid, new.name)"),
    "rtree": ("rtree(id, low, high)", "found VALUES (new.rowid, 1, 2)"),
}
serve()
lost = []
for name, (module, values) in MODULES.items():
    trigger = [] if CONTROL else [f"CREATE TRIGGER fed AFTER INSERT ON guests BEGIN INSERT INTO {values}; END"]
    elsewhere(name, "CREATE TABLE guests(name TEXT, batch INT)", f"CREATE VIRTUAL TABLE found USING {module}", *trigger)
    os.mkfifo(f"{TMP}/{name}.csv")
    steps = [f".load {extension()}", f".open file:{name}?vfs=pagefold", ".timeout 30000", f".import --csv {name}.csv guests"]
    streams = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    shell = spawn(["sqlite3", "-bail", ":memory:", *steps], cwd=TMP, **streams)
    with open(f"{TMP}/{name}.csv", "w") as rows:
        rows.writelines(f"guest {n},1\n" for n in range(ROWS))
        rows.flush()
        time.sleep(3)
        attempt(connect(name, timeout=1), "INSERT INTO guests VALUES ('rival', 0)")
    said = shell.communicate(timeout=60)[0]
    [(saved,)] = elsewhere(name, "SELECT count(*) FROM guests WHERE batch")
    if shell.returncode == 0 and saved != ROWS:
        lost.append((name, said, saved))
verdict(lost, f"imports that exited with 0, with what they said and how many of {ROWS} rows they saved: {lost}")
