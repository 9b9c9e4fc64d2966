#!/usr/bin/python3
"""A dead machine is being retired, and the power fails just after the announcement. All machines of the new plan come back with
sound disks, and the group waits for the dead one for ever. Running `retire` again, as the manual says, hangs. 5645dc8 comes
back by itself.

docs/repairs.md and the journal name this as a cost. It undoes "Bring up a replacement with empty folders, which ends the wait".

Cause: e8157351, `count_predecessors` (cluster/src/succession.rs). The dead voter is not removed from etcd before the
announcement.

Control: the power fails after the retirement.
"""

import os
import time

from rig.script import BIN, CONTROL, TMP, verdict
from rig.site import Site, pf, put, rows, say, spawn, within

site = Site(
    [dict(groups=[0], rack=(f"r{n:.0f}")) for n in range(3)] + [dict(rack="r0"), dict(rack="r1", server=True)], packs=True
)
site.power_on()
site.until_well()
put("shop", "first")
site.power_off(0)
words = ["cluster", "retire", "m0", "--successor", "m3", "--config", TMP + "/cluster.toml"]
retire = spawn([BIN + "/pagefold", *words], TMP + "/retire.log")
assert within(90, lambda: all(os.path.exists(site.path(n, "retirements")) for n in (1, 2)), 0.002)
if CONTROL:
    began = time.time()
    assert within(60, lambda: os.path.exists(site.path(3, "m3-etcd0.founded")), 0.01)
    say(f"the window was {time.time() - began:.1f} s")
    retire.wait(90)
site.power_off()
retire.kill()
site.power_on(1, 2, 3, 4)
time.sleep(5)
again = pf(*words, limit=40)
found = within(5, lambda: rows("shop", 8))
verdict(
    found != "first",
    ("`retire` again exits {:.0f}, and `shop` reads {!r}. `status` says {}").format(
        again.returncode, found, site.troubles(1).get("m1-etcd0")
    ),
)
