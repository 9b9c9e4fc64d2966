# Late disks were erased once the new group had a database

**Found by** an independent test of replicas.

**How it showed.** Three voters founded a group before their disks were mounted. Once an application had made a database there, each real disk was erased as it came.

**Cause.** [A database in the new group](late-mounted-disks-were-erased.md) counted as an operator's word, though any open makes one.

**Fix.** Only a founding by `recover` lets a disk with databases be replaced.

The group still does not go back to the old disks unasked, which `replicas/late_mounted_disks_are_erased_in_turn` wants. The mounts hide the new group's disks, so nothing can show that it took no commit.

**Test.** `disks_that_are_mounted_late_are_kept_from_a_group_that_has_a_database`.

**Cost.** If all three machines were replaced and an old disk returns, an operator must empty it.
