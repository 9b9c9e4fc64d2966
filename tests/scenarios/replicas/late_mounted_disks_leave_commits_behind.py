#!/usr/bin/python3
"""All voters are reinstalled and start before their disks are mounted, so they found a new group. An application must not make a
database there, which would be gone once the operator goes back to the real disks.

Control: the disks are mounted before the first boot.
"""

from rig.processes import sh
from rig.script import CONTROL, TMP, verdict
from rig.site import Site, must, need, put, rows, sql, within

site = Site([dict(groups=[0], rack=f"r{n}") for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
site.power_on()
site.until_well()
put("shop", "first")
must("gc", "shop")
site.power_off()
disks = [site.path(n, f"m{n}-etcd0") for n in range(3)]
for n, disk in enumerate(disks):
    sh(f"mv {disk} {TMP}/disk{n}; rm -r {site.path(n)}")


def mount():
    for n, disk in enumerate(disks):
        sh(f"mkdir -p {disk}; rm -rf {disk} {disk}.founded; mv {TMP}/disk{n} {disk}")


if CONTROL:
    mount()
site.power_on()
is_confirmed = within(90, lambda: sql("blog", "CREATE TABLE IF NOT EXISTS posts(x)"))
site.power_off()
if not CONTROL:
    mount()
site.power_on()
need(60, lambda: rows("shop", 12) == "first", "the real disks")
is_there = sql("blog", "SELECT count(*) + 1 FROM posts")
verdict(is_confirmed and not is_there, f"confirmed: {bool(is_confirmed)}; it is there: {bool(is_there)} ({sql.error})")
