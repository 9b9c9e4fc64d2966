#!/usr/bin/python3
"""Once an `import` has given up and its caller has found no database, none gets the name.

The bug showed in only some runs.

Control: the command is `create`.
"""

import contextlib
import sqlite3
import time

from rig import programs
from rig.by_url import names, serve
from rig.script import CONTROL, TMP, verdict
from rig.stalls import Stall

server = serve("server")

with contextlib.closing(sqlite3.connect(TMP + "/file.db")) as db:
    db.execute("CREATE TABLE t(x)")
for passed in range(1, 12):
    name, stall = f"shop{passed}", Stall(server.port, passed)
    words = ["create"] if CONTROL else ["import", TMP + "/file.db"]
    done = programs.pf(*words, name, PAGEFOLD_URL=stall.url, PAGEFOLD_TIMEOUT="10")
    if name in names(server.url):
        break
    stall.go.set()
    time.sleep(0.5)
    if name in names(server.url):
        verdict(True, f"{name} came after its command had said: {done.stderr}")
verdict(False, "nothing came late")
