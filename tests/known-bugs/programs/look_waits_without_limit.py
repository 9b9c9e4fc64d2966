#!/usr/bin/python3
"""In an outage, `stat` of a missing listed file under `pagefold run` waits far beyond `PAGEFOLD_TIMEOUT`.

Cause: most programs take any error for a missing file, so the call waits for the cluster. The control has no outage.
"""

import os
import subprocess
import sys

from rig.applications import python, serve, spawn, under_run
from rig.script import TMP, need, verdict

server = serve(None)
program = python("import os; print(flush=True), input(), os.path.exists('ann.db')")
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
app = spawn(under_run("*.db=tenants/*") + program, cwd=TMP, env=dict(os.environ, PAGEFOLD_TIMEOUT="1"), **pipes)
need(app.stdout.readline() == "\n", "the program did not start")
if "control" not in sys.argv[2:]:
    server.kill(), server.wait()
try:
    app.communicate("\n", timeout=15)
except subprocess.TimeoutExpired:
    verdict(True, "with a timeout of 1 s, the look was still waiting after 15 s")
verdict(False, f"the program ended with {app.returncode}")
