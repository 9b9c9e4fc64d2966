#!/usr/bin/python3
"""In an outage the shell's `.dump --data-only` exits with 0 and says nothing, with only a part of the rows.

Cause: it ignores the result of `sqlite3_step`. The control has no outage.
"""

import os
import subprocess
import time

from rig.applications import serve, spawn, under_run
from rig.connections import SERIES, connect
from rig.processes import kill
from rig.script import CONTROL, TMP, in_thread, need, verdict

ROWS = 20_000
server = serve()
connect("shop").executescript(f"CREATE TABLE t(v); {SERIES % ROWS} INSERT INTO t SELECT randomblob(1000) FROM q")
words = under_run("shop.db=shop") + ["sqlite3", "-bail", "shop.db", ".dump --data-only"]
shell = spawn(words, cwd=TMP, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=dict(os.environ, PAGEFOLD_TIMEOUT="2"))
need(shell.stdout.readline().startswith("INSERT"), "the dump did not begin")
if not CONTROL:
    kill(server)
    in_thread(lambda: (time.sleep(12), serve(server.port)))
lines = shell.stdout.read().splitlines()
said, code = shell.stderr.read(), shell.wait()
rows = 1 + sum(it.startswith("INSERT") for it in lines)
other = [it for it in lines if not it.startswith("INSERT")]
verdict(code == 0 and rows < ROWS and not said and not other, f"exit {code}, {rows} of {ROWS} rows; it said {said!r}, {other}")
