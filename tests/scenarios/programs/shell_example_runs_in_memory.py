#!/usr/bin/python3
"""If the cluster can't be reached, the manual's script for the shell runs in memory, and exits with 0.

Cause: when `.open` fails the shell goes on with a database in memory, whatever `-bail` says. The control has no outage.
"""

from pathlib import Path

import rig
from rig.connections import attempt, connect, failed
from rig.processes import call, kill
from rig.programs import extension, serve
from rig.script import CONTROL, TMP, verdict

script = Path(rig.__file__).resolve().parents[2].joinpath("examples/shop.sql").read_text()
server = serve()
if not CONTROL:
    kill(server)
done = call(["sqlite3", "-bail", "-cmd", ".load " + extension()], input=script, cwd=TMP, PAGEFOLD_TIMEOUT="2")
if not CONTROL:
    serve(port=server.port)
rows = attempt(connect("shop"), "SELECT * FROM visits")
verdict(done.returncode == 0 and failed(rows), f"the shell exited with {done.returncode} and said {done.stdout!r}; saved: {rows}")
