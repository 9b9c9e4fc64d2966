# One damaged pack in a backup kept a held database's later commits out

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** The pack store was behind the backup, and the backup had a damaged block in a version that the pack store had whole. `recover --from` was refused, since the copy
had less of the held history. The later commits could be had only beside the database. It came of [comparing every page](forged-packs-replace-held.md).

**Cause.** A recovery mended the pack store from the backup, but never the copy from the pack store.

**Fix.** A layer that is damaged in the source is copied from the cluster's own pack store, or rebuilt from the versions there, as a repair does the other way round. That is so for databases
that are not held too. At first a pack that was missing, and not damaged, was noticed before the copy, and the backup's later commits were
given up, with an error that said so. Now a backup whose only damaged layers are whole in the pack store is chosen as if it were sound, and so is one whose layers [can be rebuilt](missing-pack-is-not-rebuilt.md).

**Still open** (`backups/damaged_backup_of_held_refused`). The copy is refused if the pack store has not those versions either, unless it has the very same layers. To take a damaged layer,
a server would have to show that no read of a held version goes through the damage, or else an admin could destroy history by it. The database comes back without `--from`, and the copy beside it.
To put only the backup's later layers on top of the pack store's was weighed too, and not built. It works only where one of the backup's layers begins just after the pack store's last version.

**Test.** `and_from_one_that_is_damaged_where_the_pack_store_is_sound` and `and_from_one_that_lacks_a_pack_which_the_pack_store_has`, in `tests/tests/recovery/neighbours.rs`.

**Cost.** To rebuild a layer takes room for it in `TMPDIR`. Not measured.
