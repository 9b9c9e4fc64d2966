# A backup lacked a database that was renamed during the run

**Found by** an independent test of the operator's commands.

**How it showed.** After `fork` and `drop --forever` it had neither name, and succeeded.

**Cause.** It listed the databases once.

**Fix.** It lists them again whenever it has met an erasure, and fails after five such rounds.

**Test.** `a_backup_has_a_database_that_is_renamed_before_its_turn`.

**Cost.** Such a run also copies the other new databases.
