#!/usr/bin/python3
"""A group was founded anew by `recover` under 5645dc8. At the first start under this release, two of the disks from before are
back. The OLD group runs, and the one current disk is called foreign, with the advice to empty it. 5645dc8 knows the old disks
by its note, and waits.

Breaks docs/repairs.md, "Disks of different groups": a disk with another identity never runs.

Cause: e8157351 no longer reads 5645dc8's `NODE.generation` note, and its `.founded` mark has no group. So `strays` (rejoin.rs)
goes by the majority, and `note_group` deletes the note.

Control: this release has founded the group anew.
"""

import time

from rig.processes import run, sh
from rig.script import BIN, TMP, verdict
from rig.site import Site, must, need, put, rows, sql, within
from rig.stored import stored

site = Site([dict(groups=[0], rack=(f"r{n:.0f}")) for n in range(3)] + [dict(rack="r0", server=True)], packs=True)


def disk(n):
    return site.path(n, (f"m{n:.0f}-etcd0"))


def found_anew():
    site.power_on()
    site.until_well()
    put("shop", "first")
    must("gc", "shop")
    site.power_off()
    for n in range(3):
        sh(f"mv {disk(n)} {TMP}/disk{n:.0f}")
    site.power_on()
    time.sleep(3)
    recover = [*site.enter(1), BIN + "/pagefold", "recover", "--yes", "--supervisor", site.hosts[1] + ":7434"]
    need(60, lambda: run(recover, 60).returncode == 0, "the recovery")
    site.until_well()
    put("shop", "second")
    site.power_off()


stored(found_anew, "packs", *(f"m{n}" for n in range(4)), "disk0", "disk1")
for n in range(2):
    sh("rm -r {0}; mv {1}/disk{2} {0}".format(disk(n), TMP, n))
site.power_on()
found = within(40, lambda: rows("shop", 15))
said = site.troubles(1)
verdict(
    found == "first" or "m0-etcd0" not in said,
    f"'first,second' were acknowledged, and `shop` reads {found!r} ({sql.error}). `status` says {said}",
)
