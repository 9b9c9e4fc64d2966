# Going back to disks that were mounted late leaves commits behind

**Found by** reading [the fix for erased disks](used-group-erases-late-disks.md). It was only inferred until `replicas/late_mounted_disks_leave_commits_behind` showed it.

**How it shows.** All three voters are reinstalled, and start before their disks are mounted. They found a new group, in which an application makes a database and commits. The operator goes back to the real disks, as the manual says, and the
database can't be read. Names that the pack store has are refused in the new group, so only other names are hit. The new group's files are still there, under the mounts.

**Cause.** Three empty folders look the same at a first start and at a late mount, and a new group takes any name that the pack store lacks.

**The attempt.** The loss was reproduced, and three cures were worked out on paper.

| cure | what stands in its way |
| --- | --- |
| Go back by itself when the disks appear. | That is the loss, made automatic. |
| Found no group while another machine remembers the last. | That machine may be off or reinstalled too. |
| **Create nothing in a group that has no ownership record, while the catalog lists names in it.** Seeding has put those there from the pack store, so this needs no new record, and `recover` ends it. | It belongs in `reserve`, after `seed_if_due`. It refuses what works today: creating a database on an old pack store before `recover`, as `forever_says_that_packs_from_before_a_recovery_are_left_and_how_to_delete_them` does. The tests of recovery must be gone through for others. It does not help a cluster that has stored no checkpoint yet, or whose packs are mounted late too. |

**Fix.** The third, in `reserve`. It was built later. A group with no ownership record takes no new database while the catalog lists a name in it.

**Test.** `replicas/late_mounted_disks_leave_commits_behind`.

**Cost.** Each creation reads one more key, beside its other reads. A new cluster on an old pack store creates nothing until `recover` has run.

**What is left.** If the pack store has no checkpoint yet, or is mounted late too, nothing on any disk tells this from a first start. The manual says to export first.
