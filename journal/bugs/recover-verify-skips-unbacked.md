# `recover --verify` did not read a database that the backup lacked

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `backups/recover_verify_skips_unbacked`: a database that was newer than the backup had lost its packs, and
`recover --from BACKUP --verify` exited with 0 without naming it.

**Cause.** `plan_beside` returned before the repair if the backup had no checkpoint of the database.

**Fix.** With `--verify` or `--only`, each database that the cluster has is read, whether or not there is a source to repair it from. Damage that
no earlier recovery has marked is named, and fails the command.

**Test.** `a_repair_of_all_names_a_damaged_database_that_the_backup_lacks`.

**Cost.** Without `--from` too, those options now read the databases that the cluster has.
