# A disk of another etcd group counted as the member's own

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** In three ways:

- All three machines were replaced and `recover` was run. One member then came back with its disk from before, won an election, and overwrote the other two.
- A machine came back from a power loss with an image from before `recover`. It counted as the most advanced, and the two sound members never formed a majority.
- A machine came back with two groups' disks swapped. One group stayed down, and `status` said to empty a sound disk.

**Cause.** A group's first identity followed from the configuration, so replaced machines founded the same one again. And logs were compared without asking which group had written them.

**Fix.** Every founding has a random generation. Each supervisor gives a part of it, or takes that of a founder that has begun, so none leads and one that can't write holds nobody up. Each machine notes
its group's id. Before logs are compared, a disk that its machine or the other two know for another group's counts as empty (`rejoin::discount_strays`). So does a monitor's store of another cell.

The note and stamp that told generations apart are gone. With a generation for every group they would have had a swapped disk erased, as they already did in a group that `recover` had founded.
A stray is now erased only if its label says that it was this very node's, in an earlier group. Where its machine is as old as the disk, "earlier" goes by the labels' dates, and needs the other two to agree
with each other. A wrong clock then makes the group wait.

At first `recover` refused if all three disks were of an earlier group, which an existing test found. It again counts those as lost, and keeps their stores.

**Test.** `a_group_that_is_founded_anew_takes_nothing_from_a_machine_of_the_old_one`, `both_groups_go_on_without_a_machine_whose_disks_are_swapped`, and two of the rule in `rejoin.rs`.

**Cost.** A disk of an earlier group that last ran under 5645dc8 has no label, so an operator must empty it. If a supervisor restarts in the moment of founding, one member may join two minutes late.
