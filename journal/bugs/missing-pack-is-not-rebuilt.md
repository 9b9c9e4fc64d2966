# A backup that lacked a pack lost its later commits, though the pack store had those versions

**How it showed.** A backup lacked a pack that a merge or a collection had written. A pack store that was behind it had the same versions in other layers. `recover --from` failed,
naming the pack, and brought the database back without the backup's later commits.

**Found by** the work on [an earlier fix](damaged-backup-of-held-refused.md), which left this case open.

**Cause.** A layer was rebuilt only while it was copied. Damage that was noticed before that had the checkpoint cut back, unless the pack store had the very same layer.

**Fix.** Before a checkpoint is chosen, such a layer is rebuilt on trial in a temporary folder. If each damaged layer comes out with the hash that the manifest has for it, the checkpoint is chosen as if it
were sound, and the copy rebuilds them again.

At first only the database's own checkpoints were tried. An independent tester of the fix found that a fork which was younger than the pack store was given up, for a pack that the same run made good for its parent.
Now the checkpoints of the databases with which it may share layers are tried too. The hash guards the result as before.

**Test.** `a_fork_is_made_whole_from_what_the_pack_store_has_of_its_parent` and `and_from_one_that_lacks_a_pack_whose_versions_the_pack_store_has_in_other_layers`, in `tests/tests/recovery/neighbours.rs`.

**Cost.** Such a layer is written twice or more to `TMPDIR`, and once in a `--dry-run`. Not measured. A sound backup costs nothing more.
