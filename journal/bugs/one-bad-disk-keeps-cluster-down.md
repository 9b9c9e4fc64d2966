# One full, read-only or slightly damaged disk kept the two sound machines down

**How it showed.** `cluster/one_bad_disk_keeps_cluster_down`, after a restart of all three. `cluster/lost_logs_keep_servers_down` has the same first cause.

**Cause.** The supervisor wrote its folder once, before it listened, and exited if it could not. The others then had no word of its disks. A flipped bit in the file `cell`
named another cell. And in a store at rest both of bbolt's versions have one root, so a flipped bit in the applied index passed for proof of commits.

**Fix.** The supervisor runs whatever it can write (`home.rs`). Each node's start writes what is missing, and if that fails the node is reported as failing. The cell is also kept with a checksum.
A store at rest that claims more than its log counts as damaged, and proves only what an earlier, freed root confirms. A server's first words are read through the supervisor's own handle.
An OSD that can't write is flagged `noin`, and the guard then makes do with the other two, as it would if that disk were damaged.

**Still open.** The loss that the cost describes is real: `cluster/old_osd_wins_beside_full_one` loses packs of every database, though the unwritable
disk had them all. To wait for that disk would cure it, and bring back the outage for the pack store.

**Test.** `after_a_power_loss_two_osds_answer_though_the_third_cannot_write`,
`two_machines_start_though_the_third_cannot_write_or_has_a_flipped_bit_in_its_mark`, `servers_run_and_restart_after_their_logs_are_removed`,
`a_flipped_bit_in_a_store_at_rest_proves_no_commit_but_a_log_that_was_cut_is_found_out`.

**Cost.** A new file, `cell.checked`. `pagefold node` no longer exits if it can't write: its log and `status` say so. A disk that is full or read-only now counts as the one bad
disk of three. If another OSD comes back old at the same time, and too recently so to be found out, packs can be lost where the cell used to wait.
