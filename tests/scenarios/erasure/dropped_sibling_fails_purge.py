#!/usr/bin/python3
"""A purge fails with "there is no database named …" if any other fork of the same template is dropped meanwhile.

The relatives that come after that one are not purged. A template with many tenants always has some that come and go.

Cause: `purge` (cli/src/commands/gc.rs) goes through a list of names that it got at the start, and gives up at the first
error.

Control: the other forks come, but do not go.
"""

import itertools
import threading
import time

from rig.by_url import must, pf, serve, write
from rig.script import CONTROL, verdict

url = serve("server").url
write(url, "template", "CREATE TABLE t AS SELECT randomblob(50000)")
must(url, "gc", "template")
for number in range(30):
    must(url, "fork", "template", f"tenant{number}")


def trials():
    for number in itertools.islice(itertools.count(), 60):
        pf(url, "fork", "template", f"trial{number}")
        time.sleep(0.3)
        if not CONTROL:
            pf(url, "drop", f"trial{number}")


threading.Thread(target=trials, daemon=True).start()
errors = [it.stderr.strip() for it in (pf(url, "gc", "tenant0", "--purge") for _ in range(15)) if it.returncode]
verdict(bool(errors), f"{len(errors)} of 15 purges of tenant0 failed: {errors[:1]}")
