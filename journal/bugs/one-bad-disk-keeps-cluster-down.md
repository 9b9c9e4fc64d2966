# One full, read-only or slightly damaged disk kept the two sound machines down

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/one_bad_disk_keeps_cluster_down`, after a restart of all three. `cluster/lost_logs_keep_servers_down` has the same first cause.

**Cause.** The supervisor wrote its folder once, before it listened, and exited if it could not. The others then had no word of its disks. A flipped bit in the file `cell`
named another cell. And in a store at rest both of bbolt's versions have one root, so a flipped bit in the applied index passed for proof of commits.

**Fix.** The supervisor runs whatever it can write (`home.rs`). Each node's start writes what is missing, and if that fails the node is reported as failing. The cell is also kept with a checksum.
A store at rest that claims more than its log counts as damaged, and proves only what an earlier, freed root confirms. A server's first words are read through the supervisor's own handle.

After a power loss of the whole cell, the pack store also waited for an OSD that could not write (`cluster/full_osd_holds_up_packs`). 478bb4c simply let the other two go on, and lost packs if one of
them was old and the other had been away. Now such an OSD is flagged `noin`, and the guard reads the monitors' last map from before the outage. If that shows that both others have taken part in every write since the
placement group was last whole, either has all that the third has, and at most one is old. Otherwise the unwritable disk may have the only current copy, and the guard still waits for it. That is also so if
the machines were stopped one after another, and Ceph went on without one of the two before the third stopped.

**Test.** `after_a_power_loss_two_osds_that_took_every_write_answer_though_one_is_old_and_the_third_cannot_write`,
`two_osds_speak_for_an_absent_third_only_if_neither_missed_a_write`, `after_a_power_loss_two_osds_wait_for_a_third_that_cannot_write_and_knows_more`,
`two_machines_start_though_the_third_cannot_write_or_has_a_flipped_bit_in_its_mark`, `servers_run_and_restart_after_their_logs_are_removed`,
`a_flipped_bit_in_a_store_at_rest_proves_no_commit_but_a_log_that_was_cut_is_found_out`.

**Cost.** A new file, `cell.checked`. `pagefold node` no longer exits if it can't write: its log and `status` say so. An OSD's flag `noin` now belongs to its supervisor.
