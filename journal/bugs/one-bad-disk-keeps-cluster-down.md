# One full, read-only or slightly damaged disk kept the two sound machines down

**How it showed.** `cluster/one_bad_disk_keeps_cluster_down`, after a restart of all three. `cluster/lost_logs_keep_servers_down` has the same first cause.

**Cause.** The supervisor wrote its folder once, before it listened, and exited if it could not. The others then had no word of its disks. A flipped bit in the file `cell`
named another cell. And in a store at rest both of bbolt's versions have one root, so a flipped bit in the applied index passed for proof of commits.

**Fix.** The supervisor runs whatever it can write (`home.rs`). Each node's start writes what is missing, and if that fails the node is reported as failing. The cell is also kept with a checksum.
A store at rest that claims more than its log counts as damaged, and proves only what an earlier, freed root confirms. A server's first words are read through the supervisor's own handle.

**Still open.** After a power loss of the whole cell, the pack store waits for an OSD that can't write (`cluster/full_osd_holds_up_packs`). 478bb4c let the other two go on. It was taken back, with its test, because
packs of every database were then lost if one of those two had come back old, though the unwritable disk had them all.

**Test.** `after_a_power_loss_two_osds_wait_for_a_third_that_cannot_write_and_knows_more`,
`two_machines_start_though_the_third_cannot_write_or_has_a_flipped_bit_in_its_mark`, `servers_run_and_restart_after_their_logs_are_removed`,
`a_flipped_bit_in_a_store_at_rest_proves_no_commit_but_a_log_that_was_cut_is_found_out`.

**Cost.** A new file, `cell.checked`. `pagefold node` no longer exits if it can't write: its log and `status` say so.
