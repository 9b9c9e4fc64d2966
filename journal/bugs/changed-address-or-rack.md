# A machine's new address or rack was not taken up

**How it showed.** `cluster/moved_monitor_never_rejoins`, `cluster/changed_rack_is_ignored` and `cluster/new_address_stops_cluster`.

**Cause.** A monitor announced its address only when it was empty, and only a monitor's start moved machines between racks. The manual had the two sound machines restart
before the third had been replaced.

**Fix.** A monitor announces its address whenever its group works without it, and an etcd member that its group knows by another address joins anew. An OSD has caught up only
once Ceph has its machine in the right rack, and moves it there itself. Monitors place only machines that have no rack yet, since their configuration may be the older.

The manual now starts the new machine first. Its old order can't be made to work: a voter that restarts with the third away may have an old disk, and
the other may have missed the commits that it forgot, which is the hard case of [rejoin.md](../rejoin.md). So `new_address_stops_cluster` still stops at that order, and its control is the manual's procedure.

**Still open.** The old order still stops the cluster until the new machine runs (`cluster/new_address_stops_cluster`).

**Test.** `a_machine_keeps_its_disks_and_moves_to_another_address_and_rack`, and `a_dead_machine_is_replaced_at_a_new_address_while_commits_go_on` for the manual's order.

**Cost.** One more of Ceph's commands at each start of a monitor or an OSD. Operators must follow the new order.
