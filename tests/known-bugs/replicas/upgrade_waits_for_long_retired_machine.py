#!/usr/bin/python3
"""A machine was retired under 5645dc8, to the end, and is gone. The cluster is restarted under this release with ONE machine
empty, the successor. The two sound voters wait for the retired machine for ever. 5645dc8 fills the empty one.

Breaks D6 (one empty disk heals with no operator).

Cause: e8157351. 5645dc8 left no `took-over` marks, so `count_predecessors` (cluster/src/succession.rs) asks the retired voter,
though both logs show that it has no vote.

Control: this release has retired the machine.
"""

from rig.processes import run, sh
from rig.script import BIN, TMP, verdict
from rig.site import Site, put, rows, within
from rig.stored import stored

site = Site(
    [dict(groups=[0], rack=(f"r{n:.0f}")) for n in range(3)] + [dict(rack="r0"), dict(rack="r1", server=True)], packs=True
)


def retire():
    site.power_on()
    site.until_well()
    put("shop", "first")
    done = run([BIN + "/pagefold", "cluster", "retire", "m0", "--successor", "m3", "--config", TMP + "/cluster.toml"], 150)
    assert done.returncode == 0, done
    site.power_off()


stored(retire, "packs", "m1", "m2", "m3", "m4")
sh("rm -r " + site.path(3))
site.power_on(1, 2, 3, 4)
found = within(60, lambda: rows("shop", 5))
verdict(
    found != "first",
    "with two sound disks and an empty one, `shop` reads {!r}. `status` says {}".format(found, site.troubles(1).get("m1-etcd0")),
)
