# A backup passed over the log of a database that was dropped unopened

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/backup_omits_log_of_dropped`: it exited with 0 and lacked 40 of 50 commits.

**Cause.** It took all of a dropped database to be in its checkpoint.

**Fix.** `Settle` is refused as damaged while the log has writes. The backup copies the rest, and fails.

**Test.** `a_backup_fails_while_a_dropped_database_has_commits_that_are_in_no_pack`.

**Cost.** Backups fail until such a database is repaired and undropped, or is gone for good. An earlier release's `drop` reports
an error for it, though it is dropped.
