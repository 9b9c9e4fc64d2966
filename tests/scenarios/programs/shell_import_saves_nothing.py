#!/usr/bin/python3
"""The `sqlite3` shell's `.import` exits with 0 and saves no row, if a conflict or an outage fails its COMMIT.

Cause: it ignores what COMMIT returns. The rows come through a pipe, so that the fault falls between them and the COMMIT.
"""

import os
import signal
import subprocess
import time

from rig.connections import attempt
from rig.lone import connect, elsewhere
from rig.processes import spawn
from rig.programs import extension, serve
from rig.script import TMP, need, verdict

ROWS = 20_000


def rival(name, _, __):
    attempt(connect(name, timeout=0.3), "INSERT INTO guests VALUES ('a visitor', 0)")


def outage(_, __, rows):
    server.send_signal(signal.SIGSTOP)
    rows.close()
    time.sleep(7)
    server.send_signal(signal.SIGCONT)


def freeze(name, shell, _):
    shell.send_signal(signal.SIGSTOP)
    elsewhere(name, "INSERT INTO guests VALUES ('a visitor', 0)")
    shell.send_signal(signal.SIGCONT)


def imported(fault):
    """The shell's status, and how many of its rows were saved."""
    name = fault.__name__
    elsewhere(name, "CREATE TABLE guests(name TEXT, batch INT)")
    os.mkfifo(f"{TMP}/{name}.csv")
    steps = [f".load {extension()}", f".open file:{name}?vfs=pagefold", ".timeout 30000", f".import --csv {name}.csv guests"]
    shell = spawn(["env", "PAGEFOLD_TIMEOUT=1s", "sqlite3", "-bail", ":memory:", *steps], stdin=subprocess.DEVNULL, cwd=TMP)
    with open(f"{TMP}/{name}.csv", "w") as rows:
        rows.writelines(f"guest {n},1\n" for n in range(ROWS))
        rows.flush()
        time.sleep(1)
        fault(name, shell, rows)
    return shell.wait(120), elsewhere(name, "SELECT count(*) FROM guests WHERE batch")[0][0]


server = serve("--turn-lease", "0")
outcomes = {fault.__name__: imported(fault) for fault in (rival, outage, freeze)}
need(all(saved in (0, ROWS) for _, saved in outcomes.values()), f"an import was saved in part: {outcomes}")
status, saved = outcomes.pop("freeze")
verdict(set(outcomes.values()) != {(0, ROWS)} or (status == 0) != (saved == ROWS), f"{outcomes}, and frozen {status, saved}")
