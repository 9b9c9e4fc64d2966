# A power cut during the first start left something that never started

**Found by** outside readers of 0f4ad6b.

**How it showed.** `power/cut_in_first_start_stops_server`, `power/cut_in_first_start_stops_cluster` and `power/cut_while_monitors_are_made`.

**Cause.** A half-made file, log or store was taken for a whole one.

**Fix.** The embedded store is made under another name. An etcd log whose founders are not yet committed counts as empty. And a voter that fails to start is made
again, if all three disks are blank and no machine has seen the group work. New folders are synced with all their new parents, and so is the name of a new signing key.

**Test.** `the_embedded_store_has_its_name_only_once_it_is_whole`, `a_group_is_founded_though_the_power_failed_before_its_logs_named_it`,
`a_half_made_disk_is_made_again_unless_its_group_has_worked`.

**Cost.** None.
