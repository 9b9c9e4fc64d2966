#!/usr/bin/python3
"""As late_mounted_disks_are_erased.py, but the disks are mounted one machine at a time, as docs/repairs.md says to work.
Each is erased and filled from the empty group, with no command from the operator, and `status` finds the member well after each.

Breaks: "A supervisor erases a folder only on proof that it is of no use".

Cause: `generation::is_superseded` takes a group that was founded unasked for the successor of the real one.

Control: the disks are mounted before the first boot.
"""

import os

from rig.processes import sh
from rig.script import CONTROL, TMP, verdict
from rig.site import Site, must, need, put, rows, say, sql, within

site = Site([dict(groups=[0], rack=(f"r{n:.0f}")) for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
site.power_on()
site.until_well()
put("shop", "first")
must("gc", "shop")
put("shop", "second")
site.power_off()


def disk(n):
    return site.path(n, (f"m{n:.0f}-etcd0"))


for n in range(3):
    sh(f"mv {disk(n)} {TMP}/disk{n:.0f}; rm -r {site.path(n)}")


def mount(n):
    return sh("mkdir -p {0}; rm -r {0}; mv {1}/disk{2} {0}; touch {0}/member/mark".format(disk(n), TMP, n))


if CONTROL:
    [mount(n) for n in range(3)]
site.power_on(0, 1, 2)
need(60, lambda: site.only_troubled([3]), "the first boot")
for n in range(3):
    site.stop(n)
    if not CONTROL:
        mount(n)
    site.power_on(n)
    say((f"m{n:.0f} is well:"), within(25, lambda n=n: site.only_troubled([3], n)) or site.troubles(n))
site.power_on(3)
found = within(20, lambda: rows("shop", 12))
erased = [n for n in range(3) if not os.path.exists(disk(n) + "/member/mark")]
say("status:", site.troubles(1))
verdict(found != "first,second", f"disks {erased} were erased, and of 'first,second' there is {found!r} ({sql.error})")
