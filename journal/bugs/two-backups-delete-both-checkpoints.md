# Two backups of a follower each deleted the checkpoint that the other kept

**Found by** an independent test of assumptions about stores.

**How it showed.** Idle databases were gone from the backup.

**Cause.** Of two checkpoints that differ only in their clocks, a run kept the first by name, which on a follower may be the earlier.

**Fix.** It keeps the later.

**Test.** `of_two_checkpoints_of_an_idle_database_a_backup_keeps_the_later`.

**Cost.** None.
