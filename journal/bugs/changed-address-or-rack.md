# A machine's new address or rack was not taken up

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/moved_monitor_never_rejoins`, `cluster/changed_rack_is_ignored` and `cluster/new_address_stops_cluster`.

**Cause.** A monitor announced its address only when it was empty, and only a monitor's start moved machines between racks. The manual had the two sound machines restart
before the third had been replaced.

**Fix.** A monitor announces its address whenever its group works without it, and an etcd member that its group knows by another address joins anew. An OSD has caught up only
once Ceph has its machine in the right rack, and moves it there itself. Monitors place only machines that have no rack yet, since their configuration may be the older.

A voter that restarts with the third away may have an old disk, which is the hard case of [rejoin.md](../rejoin.md). So one that is stopped cleanly while the third is away now leaves a note
of its disk with the one that remains (`parting.rs`). If it comes back with that disk, and can't have run in between, it starts at once. Two OSDs that have both
taken every write likewise [go on without a third](one-bad-disk-keeps-cluster-down.md) whose machine is silent. The machines may thus be restarted before the new one runs.
With two of three away, nothing commits during each such restart, so the manual starts the new machine first.

**Test.** `a_machine_keeps_its_disks_and_moves_to_another_address_and_rack`, and `a_dead_machine_is_replaced_at_a_new_address_while_commits_go_on` for the manual's order.
`with_one_machine_dead_another_restarts_only_with_the_disk_that_it_stopped_with` has the other order.

**Cost.** One more of Ceph's commands at each start of a monitor or an OSD. Supervisors have two new questions and an optional field. With a machine away, stopping another takes a few
seconds longer, and at most 16 s. Not measured. The note needs this release on both machines.
