#!/usr/bin/python3
"""The disk that has a lone server's `--data` and its `--packs` is mounted at a new path after a reboot, or in another machine.
Started with both new paths, the server stores no packs and creates no database.

docs/recovery.md asks for a `recover` after a move only "if `--packs` stays the same". A rehearsal on a snapshot of such a disk
meets the same, since a snapshot keeps inodes and times of birth.

Cause: a pack folder's inode and birth are among its names without its path, while those of `--data` have the path
(cli/src/commands/serve.rs). So only the commit store seems to have moved (server/src/provenance/sole_use.rs,
`is_move_unconfirmed`).

Control, with `control`: the files are copied to the new path.
"""

import os
import shutil
import sys
import time

from rig.backups import add_rows, must, server, show
from rig.clocks import reboot, wrong_clock
from rig.programs import pf
from rig.script import TMP, verdict

library, _ = wrong_clock()
os.makedirs(TMP + "/first/packs")
running = server("first/data", "--packs", TMP + "/first/packs", LD_PRELOAD=library)
add_rows("shop", 5)
must("gc", "shop")
running.terminate()
running.wait()

(shutil.copytree if "control" in sys.argv[2:] else os.rename)(TMP + "/first", TMP + "/second")
reboot()
server("second/data", "--packs", TMP + "/second/packs", port=running.port, LD_PRELOAD=library)
end = time.time() + 20
while pf("gc", "shop", PAGEFOLD_TIMEOUT="3s").returncode and time.time() < end:
    time.sleep(1)
fork, status = show("fork", "shop", "trial", PAGEFOLD_TIMEOUT="5s"), show("status")
verdict(bool(fork.returncode or status.returncode), f"fork exits with {fork.returncode}, and status with {status.returncode}")
