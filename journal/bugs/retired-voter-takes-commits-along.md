# A retired voter took commits along

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** `cluster retire` was run for a machine whose supervisor hung, so its etcd member kept voting. It and one other acknowledged a commit. After a power loss that other had an old disk,
and started with the lagging third. The commit was gone, though the retired machine was up and had it.

**Cause.** The retirement took the voter out of the plan before etcd had taken its vote. The comparison of three disks then looked at the successor's empty one.

**Fix.** `cluster/src/succession.rs`. Until a successor has taken over, the retired voter's disk is the third. Its supervisor gives word of it once its nodes have stopped, and the others copy from it
as from a damaged one. Monitors copy nothing, and wait if it proves a loss. Each peer notes that the successor has taken over, so that an empty replacement of that one does not bring the wait back.

Having the command remove the member before it announces was weighed, and not built. The retired supervisor could wake and join again in between, and the command can be killed.

**Test.** `a_retired_voters_disk_counts_until_its_successor_has_taken_over`. It has no monitors.

**Cost.** If the retired machine is dead and another voter restarts in the seconds before the successor has taken over, the group waits for an override.
