#!/usr/bin/python3
"""A `retire-cell --cancel` that was given up is carried out after a later retirement has succeeded, and a dropped database is
lost.

The cancel waits for its turn in a server that is then paused, and the operator ends the command. A retirement through another
server succeeds. The first server wakes, and deletes the copies. The operator finishes as told, and switches the old cell off.

Cause: a step that waits for its turn outlives its command (server/src/admin/retirement/turn.rs, `take`), and `Reopen` does not
say which retirement it is meant for (server/src/admin/retirement/mod.rs).

Control: there is no cancel.
"""

import glob
import os
import shutil
import signal
import time

from rig.by_url import elsewhere, must, say, serve, spawn, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict


def server(folder, packs, address="127.0.0.1:0"):
    return serve(folder, address, "--etcd", groups[0].url, "--etcd", groups[1].url, "--packs", "\n".join(packs))


RETIRE = "cluster", "retire-cell", "1"
cells, groups = [f"{TMP}/cell{n}" for n in range(2)], [etcd(f"etcd{n}") for n in range(2)]
for cell in cells:
    os.mkdir(cell)
first = server("first", cells)
write(first.url, "shop", "CREATE TABLE t AS SELECT randomblob(500000) AS a")
must(first.url, "move", "shop", "--cell", "1")
must(first.url, "drop", "shop")
commands = [spawn(first.url, *RETIRE, "--into", "0")]
time.sleep(1)
if not CONTROL:
    commands.append(spawn(first.url, *RETIRE, "--cancel"))
time.sleep(1)
first.send_signal(signal.SIGSTOP)
for command in commands:
    command.terminate()
second = server("second", cells)
say(second.url, *RETIRE, "--into", "0").returncode == 0 or give_up("the later retirement has failed")
copies = glob.glob(cells[0] + "/**/*.pack", recursive=True)
first.send_signal(signal.SIGCONT)
time.sleep(15)
print(f"of {len(copies)} packs in cell 0, {sum(map(os.path.exists, copies))} are left")
stop(first)
first = server("first", [cells[0]] * 2, first.address)
stop(second)
second = server("second", [cells[0]] * 2, second.address)
shutil.rmtree(cells[1])
os.environ["PAGEFOLD_TIMEOUT"] = "10"
say(second.url, "undrop", "shop")
found = elsewhere(second.url, "shop", "SELECT length(hex(a)) FROM t")
verdict(found != [[1000000]], f"after a retirement that succeeded, the database gives: {found}")
