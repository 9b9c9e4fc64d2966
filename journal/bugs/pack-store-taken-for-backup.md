# A cluster's own pack store was read as a backup

**Found by** an independent test of the operator's commands.

**How it showed.** With a backup under `PACKS/backup`, or a server on a backup, a recovery brought erased databases back live.

**Cause.** Any object under `backup/` made a store a backup, and nothing refused that as a pack store.

**Fix.** Only a backup's own records count, and `recover` refuses a pack store that has them.

**Test.** `a_backup_in_a_folder_of_the_pack_store_does_not_make_that_a_backup` and `nothing_is_recovered_in_place_in_a_backup`.

**Cost.** None.
