#!/usr/bin/python3
"""Three sound etcd disks that are mounted one boot late are called empty, and the `recover` that `status` advises erases them.

The voters' systems are installed anew, with their etcd disks kept. At the first boot those are not mounted yet, so the
supervisors found a group by themselves, which nobody uses. The operator stops them and mounts the disks. 5645dc8 then comes
back with every commit. Now `status` says "all three disks of its group are empty; ... run `pagefold recover`". That succeeds,
erases all three, and loses acknowledged commits.

Breaks docs/repairs.md: "A supervisor erases a folder only on proof that it is of no use", and "Give its members empty folders"
as the condition of a refounding.

Cause: a founding that no operator asked for is noted on the machine like one by `recover`. `Lineage::is_superseded` (rejoin.rs)
then holds for the real disks, `admit` calls them empty, and since 40b09011 `refound` (etcd/generation.rs) clears them.

Control: the disks are mounted before the first boot.
"""

import os

from lib import CONTROL, TMP, Site, must, need, put, recover, rows, say, sh, verdict, within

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
if not CONTROL:
    site.power_on(0, 1, 2)
    need(60, lambda: all(os.path.exists(disk(n) + ".founded") for n in range(3)), "the first boot")
    site.stop(0, 1, 2)
for n in range(3):
    sh("mkdir -p {0}; rm -r {0}; mv {1}/disk{2} {0}".format(disk(n), TMP, n))
site.power_on()
found = within(30, lambda: rows("shop", 5))
if found == "first,second":
    verdict(False, "the cluster is back with every commit")
said = site.troubles(1).get("m1-etcd0", "")
say("status:", site.troubles(1))
if "pagefold recover" not in said:
    verdict(False, "it waits, and advises no recovery: " + said)
done = recover(site)
say("recover:", done.returncode, done.stdout, done.stderr)
found = within(30, lambda: rows("shop", 5))
say("left:", sh(f"find {disk(1)} -type f").replace(TMP, "").split())
verdict(
    found != "first,second",
    (
        f"with three sound disks `status` says {said!r}. `recover` exits {done.returncode:.0f}, and of 'first,second' "
        f"there is {found!r}"
    ),
)
