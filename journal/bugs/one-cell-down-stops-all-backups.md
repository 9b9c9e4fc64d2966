# One cell that was down stopped every backup and `undrop`

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/one_cell_down_stops_all_backups`.

**Cause.** A backup began by listing a folder in every cell, and both commands needed every group's inventory.

**Fix.** The inventory stops at a group that does not answer, and the command goes on after it. `backup` copies the rest, names
the group and fails. `undrop` warns, and `list --dropped` prints the rest and fails. If a place can't be compared with every cell's pack
store, the run adds to it, deletes no pack, and fails.

`recover` goes on too (`cluster/one_cell_down_stops_recovery`). If it can't list the whole pack store, it asks about each id that the catalog, the groups, the
source or a watermark names, and follows their ancestors and claims. It leaves alone a database that has ever had an id in a group that is down, since it may be alive
there. It does without the lock between clusters, on which no database's safety rests. It fails unless `--only` names what it was to bring back.

That script dropped a database for good, recovered it, and expected it to open. It comes back as dropped, even with all cells up, so the script could
never pass. With an `undrop` added, it does.

**Test.** `a_group_that_is_down_keeps_no_other_from_being_backed_up_or_undropped`, and
`a_cell_that_is_down_keeps_no_other_from_being_listed_backed_up_or_recovered`.

**Cost.** Each command waits out its timeout once for each group that is down, and `recover` up to four times. Under a supervisor, it first waits two
minutes for the group.
