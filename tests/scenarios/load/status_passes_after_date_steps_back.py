#!/usr/bin/python3
"""`status` must fail while a commit of 70 s ago is not in the pack store, though the date has stepped back by an hour.

The pack store answers, but a large put takes minutes. Control: the date does not step.
"""

import subprocess
import sys
import time
from pathlib import Path

import rig
from rig.by_url import must, pf, serve, write
from rig.clocks import wrong_clock
from rig.processes import spawn
from rig.programs import free_address, free_port
from rig.script import CONTROL, need, verdict

code, put, port = Path(rig.__file__).with_name("small_s3.py").read_text(), "objects[self.key()] = self.body()", free_port()
need(put in code, "small_s3.py has changed")
code = code.replace(put, "body = self.body(); time.sleep(200 * (len(body) > 20000)); objects[self.key()] = body")
spawn([sys.executable, "-I", "-c", code, port], stderr=subprocess.DEVNULL), time.sleep(2)
packs = f"s3://bucket?endpoint=http://127.0.0.1:{port}&access_key_id=a&secret_access_key=b&region=c"
library, set_shift = wrong_clock()
url = serve("server", free_address(), "--packs", packs, LD_PRELOAD=library).url
write(url, "shop", "CREATE TABLE t(x)"), must(url, "gc", "shop")
write(url, "shop", "INSERT INTO t VALUES (randomblob(300000))")
set_shift(0 if CONTROL else -3600), time.sleep(70)
stored = next(line.split(None, 1)[1] for line in must(url, "info", "shop").splitlines() if line.startswith("stored"))
need(stored.endswith(" B"), f"the packs have {stored}")
status = pf(url, "status").returncode
verdict(status == 0, f"70 s after a commit of 300 kB the packs have {stored}, and status gave {status}")
