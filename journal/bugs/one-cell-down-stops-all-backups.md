# One cell that was down stopped every backup and `undrop`

**How it showed.** `cluster/one_cell_down_stops_all_backups`.

**Cause.** A backup began by listing a folder in every cell, and both commands needed every group's inventory.

**Fix.** The inventory stops at a group that does not answer, and the command goes on after it. `backup` copies the rest, names
the group and fails. `undrop` warns. If a place that is a backup already can't be compared with the cluster's pack store, the run
deletes no pack.

**Still open.** `recover`, `list --dropped` and a first backup to a new place still need every cell (`cluster/one_cell_down_stops_recovery`). Only `backup`
and `undrop` were taught to go on with part of the inventory, and a new place must first be told from every cell's own pack store.

**Test.** `a_group_that_is_down_keeps_no_other_from_being_backed_up_or_undropped`.

**Cost.** Each command waits out its timeout once for each group that is down.
