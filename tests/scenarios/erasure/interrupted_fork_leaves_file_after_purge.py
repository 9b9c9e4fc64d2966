#!/usr/bin/python3
"""A `fork` that is ended by Ctrl-C leaves no copy of the database in TMPDIR, where an erased row would outlast a purge.

Control: the fork runs to its end.
"""

import os
import signal
import time
from pathlib import Path

from rig.by_url import must, names, pf, serve, spawn, write
from rig.connections import SERIES
from rig.script import CONTROL, TMP, need, verdict, wait_for

url, secret, folder = serve("server").url, os.urandom(40), Path(TMP, "tmp")
folder.mkdir()
os.environ["TMPDIR"] = str(folder)
others = SERIES % 40_000 + "INSERT INTO guests SELECT 'guest', randomblob(300) FROM q"
write(url, "shop", "CREATE TABLE guests(name, passport)", f"INSERT INTO guests VALUES ('Erika', x'{secret.hex()}')", others)
fork = spawn(url, "fork", "shop", "trial")
if not CONTROL:
    need(wait_for(lambda: any(it.stat().st_size > 100_000 for it in folder.glob("*/copy")), 20, 0), fork.said())
    fork.send_signal(signal.SIGINT)
fork.wait(60)
if not wait_for(lambda: not any(folder.iterdir()), 30):
    verdict(True, "the copy has outlasted its command")
if "trial" in names(url):
    must(url, "drop", "trial", "--forever", "--yes")
write(url, "shop", "DELETE FROM guests WHERE name = 'Erika'", "VACUUM")
must(url, "retention", "shop", "1s")
time.sleep(2)
need(wait_for(lambda: pf(url, "gc", "shop", "--purge").returncode == 0, 60, 1), "no purge succeeded")
must(url, "fork", "shop", "later")
left = [str(it.relative_to(TMP)) for it in folder.rglob("*") if it.is_file() and secret in it.read_bytes()]
verdict(bool(left), f"after a purge that succeeded, the erased guest is in {left}")
