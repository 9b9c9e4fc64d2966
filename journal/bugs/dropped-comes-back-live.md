# A dropped database came back live from a backup

**How it showed.** A database was backed up, dropped, and recovered as dropped before the next backup. From that next backup, or any later one, `recover --from` brought it back live.
If another had taken its name, as by `undrop --replace`, the dropped one could get the name, and the live one came back as `NAME.recovered-ID`.

**Found by** an independent tester of the operator's commands, on bcdbedd.

**Cause.** The backup keeps such a database under both of its ids, and the one that was seen last had the last word on its name, settings and drop. A dropped database has no owner, so
its new id counted as seen only at its last commit, which was before the old id's backup.

**Fix.** An id has no say if a recovery replaced it after it was last seen (`Checkpoint::succeeds`). One that went on after that, as beside a drill, is judged as before. Backups that exist need nothing done to them.

**Test.** `a_drop_that_a_backup_first_sees_after_a_recovery_is_recovered_as_a_drop`.

**Cost.** None.
