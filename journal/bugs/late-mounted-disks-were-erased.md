# etcd disks that were mounted late were erased

**Found by** an independent test of the fix for [disks of another group](disks-of-another-group-counted.md), which caused it. 5645dc8 does not have it.

**How it showed.** Three voters were installed anew, and booted once before their etcd disks were mounted, so they founded an empty group. Mounted in turn, each sound disk was erased
and filled from that group. Mounted together, they were called empty, and the advised `recover` erased them.

**Cause.** Any later group superseded an earlier one, even if nobody had asked for it or used it.

**Fix.** `recover` leaves a mark on each machine when it founds a group. Without that mark, an earlier disk is never called empty, and one that names a database is replaced only
by a running group that has had a database too. Otherwise the member waits, and `status` says how to go back. Going back unasked was turned down: with the new group's disks out of sight,
nothing proves that it had no commits.

**Test.** `disks_that_are_mounted_late_are_kept_from_a_group_that_nobody_has_used`.

**Cost.** An operator must delete three marks, where 5645dc8 came back by itself. A waiting member searches its files at each try. Once a database is made in the new group, it does replace the old disks.
