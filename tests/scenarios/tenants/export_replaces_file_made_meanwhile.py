#!/usr/bin/python3
"""Without `--force`, `export` replaces a file that was made while it ran. Two exports to one path both succeed, and one is lost.

The first export waits for a server that is paused. Meanwhile another export makes the file, and says so.

Cause: the path is checked only at the start, and the finished file is then renamed over whatever is there
(cli/src/commands/export.rs, `partial.persist`).

Control: the file is there before the slow export begins.
"""

import signal
import sqlite3
import time

from rig.by_url import must, serve, spawn, write
from rig.script import CONTROL, TMP, verdict

slow, quick, file = serve("slow"), serve("quick"), TMP + "/copy.db"
write(slow.url, "shop", "CREATE TABLE t AS SELECT 'slow'")
write(quick.url, "shop", "CREATE TABLE t AS SELECT 'quick'")
if CONTROL:
    must(quick.url, "export", "shop", file)
slow.send_signal(signal.SIGSTOP)
export = spawn(slow.url, "export", "shop", file)
time.sleep(2)
if not CONTROL:
    must(quick.url, "export", "shop", file)
slow.send_signal(signal.SIGCONT)
export.wait(60)
[(found,)] = sqlite3.connect(file).execute("SELECT * FROM t")
verdict(found != "quick", f"the file has the {found} export, and the slow one said: {export.said().strip()}")
