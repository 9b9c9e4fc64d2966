#!/usr/bin/python3
"""The drill of docs/recovery.md fails, as if the backup were no good, for a database that has a hold.

Cause: the hold survives the recovery into the drill's server, as it should, so the drill's `pagefold drop shop` is refused.

Control: no hold.
"""

import os

from rig.connections import connect
from rig.packages import CLIENTS, must
from rig.processes import call
from rig.programs import pf, serve
from rig.projects import program, said
from rig.script import BIN, CONTROL, need, verdict

serve()
connect("shop").executescript("CREATE TABLE t(a); INSERT INTO t VALUES (1)")
CONTROL or must(pf("hold", "shop", "--until", "+90d"))
drill = open(CLIENTS + "/../docs/recovery.md").read().split("## The drill")[1].split("```sh\n")[1].split("```")[0]
done = call(["bash", program("drill.sh", drill)], PATH=BIN + ":" + os.environ["PATH"], timeout=200)
need(done.returncode == 0 or "is held" in said(done), said(done)[-500:])
verdict(done.returncode != 0, f"the drill exited with {done.returncode}: {said(done)[-110:]}")
