#!/usr/bin/python3
"""`recover` leaves out a database whose checkpoints can't be read, and one with two histories. `query` succeeds without them,
and an application can create their names, empty.

Cause: only a database with a plan had its name kept (recovery/src/recover/names.rs). Control: the backup is sound.
"""

import glob
import json
import shutil
from pathlib import Path

from rig.by_url import must, say, serve
from rig.processes import stop
from rig.regions import BACKUP, make, restored, state
from rig.script import CONTROL, TMP, give_up, verdict

first = serve("first")
for name in "a-sound", "a-damaged", "b-sound", "b-forked":
    make(first, name)
stop(first)
shutil.copytree(TMP + "/first", TMP + "/copy")
for folder, number in [("copy", 20)] if CONTROL else [("first", 10), ("copy", 20)]:
    server = serve(folder)
    make(server, "b-forked", number)
    must(server.url, "backup", "--to", BACKUP)
shutil.copytree(BACKUP, BACKUP + "-sound")
damaged = json.loads(must(server.url, "info", "a-damaged", "--json"))["id"]
for path in [] if CONTROL else glob.glob(f"{BACKUP}/checkpoints/{damaged}/*") or give_up("it has no checkpoint"):
    Path(path).write_bytes(b"damage")

_, fresh = restored()
codes = [say(fresh.url, "query", pattern, "SELECT sum(a) FROM t").returncode for pattern in ("a-*", "b-*")]
must(fresh.url, "recover", "--from", BACKUP + "-sound", "--history", "last")
whole = {"a-sound": [[1]], "a-damaged": [[1]], "b-sound": [[1]], "b-forked": [[21]]}
found, _ = state(fresh)
verdict((0 in codes and not CONTROL) or found != whole, f"`query` exits with {codes}, and a second recovery gives {found}")
