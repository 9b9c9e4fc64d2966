#!/usr/bin/python3
"""A `.clone` into Pagefold whose commit meets an outage prints "done", exits with 0 and saves nothing.

Cause: it ignores what its COMMIT returns. The control has no outage.
"""

import os
import subprocess
import time

from rig.applications import local, serve, spawn, under_run
from rig.connections import SERIES, attempt, connect
from rig.processes import kill
from rig.script import CONTROL, TMP, need, verdict

ROWS = 100_000
server = serve()
local(TMP + "/old.db", f"CREATE TABLE guests(n); {SERIES % ROWS} INSERT INTO guests SELECT i FROM q").close()
env = dict(os.environ, PAGEFOLD_TIMEOUT="1s")
# If the outage meets an INSERT instead, the shell is told.
for name in "first", "second", "third":
    words = [*under_run(f"!old.db,{name}.db={name}"), "sqlite3", "-bail", "old.db", f".clone {name}.db"]
    shell = spawn(words, cwd=TMP, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env)
    # Its spinner turns as it copies rows.
    need("\b" in shell.stdout.read(len("guests... ") + 10), "the copy did not begin")
    if not CONTROL:
        kill(server)
        time.sleep(6)
        server = serve(server.port)
    shell.communicate(timeout=60)
    saved = attempt(connect(name, timeout=20), "SELECT count(*) FROM guests")
    if shell.returncode == 0 and saved != [(ROWS,)]:
        verdict(True, f"the shell exited with 0, and the count of its rows is {saved}")
verdict(False, "each copy was saved, or failed the shell's exit")
