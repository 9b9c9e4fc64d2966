# After a cold copy was put back, a parent deleted a later fork's packs

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** A cold copy of etcd was taken, `shop` was forked, and the copy was put back. `shop` had not changed, so it was served. Its next collection, or
`drop --forever`, deleted layers that the fork shared, and `recover` could no longer bring the fork back.

**Cause.** A fork's references are only in the commit store, and making them left no mark on the parent's checkpoint. So nothing showed that the parent's state had gone back.

**Fix.** Once the references are written, the parent publishes its manifest again and stores a checkpoint. Any earlier copy is then behind the pack store, and is
refused until `recover`. A database that is dropped for good in that state is fenced first, like one that is lost, so its packs stay until `recover --release`,
which knows of lost forks.

**Tests.** `a_parent_whose_fork_was_forgotten_is_not_served_until_both_are_recovered`, `a_fork_that_was_forgotten_outlives_its_parents_drop`,
`a_commit_store_that_has_gone_back_to_before_a_fork_does_not_collect_its_packs`.

**Cost.** A fork takes one more write to the commit store and one more checkpoint, and fails if that can't be stored. A drop for good lists the checkpoints once more.
Forks that an earlier release made left no such mark.
