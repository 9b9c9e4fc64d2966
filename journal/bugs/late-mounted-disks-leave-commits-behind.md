# Going back to disks that were mounted late leaves commits behind

**This is open.**

**Found by** reading [the fix for erased disks](used-group-erases-late-disks.md). It was only inferred until `replicas/late_mounted_disks_leave_commits_behind` showed it.

**How it shows.** All three voters are reinstalled, and start before their disks are mounted. They found a new group, in which an application makes a database and commits. The operator goes back to the real disks, as the manual says, and the
database can't be read. Names that the pack store has are refused in the new group, so only other names are hit. The new group's files are still there, under the mounts.

**Cause.** Three empty folders look the same at a first start and at a late mount, and a new group takes any name that the pack store lacks.

**The attempt.** The loss was reproduced, and three cures were worked out on paper. None was built.

| cure | what stands in its way |
| --- | --- |
| Go back by itself when the disks appear. | That is the loss, made automatic. |
| Found no group while another machine remembers the last. | That machine may be off or reinstalled too. |
| **Create nothing in a group that has no ownership record, while the catalog lists names in it.** Seeding has put those there from the pack store, so this needs no new record, and `recover` ends it. | It belongs in `reserve`, after `seed_if_due`. It refuses what works today: creating a database on an old pack store before `recover`, as `forever_says_that_packs_from_before_a_recovery_are_left_and_how_to_delete_them` does. The tests of recovery must be gone through for others. It does not help a cluster that has stored no checkpoint yet, or whose packs are mounted late too. |

The third is the one to build.

**Test.** The script, which is expected to fail. The manual now warns of the loss.
