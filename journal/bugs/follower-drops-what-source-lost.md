# `follow` dropped the only copy of a database that the source had lost

**Found by** an independent test of backups and recovery.

**How it showed.** The source was put back from a snapshot, and the copies of later databases were dropped with no word.

**Cause.** A database that the source did not list counted as dropped.

**Fix.** A drop needs a record: an ownership record, or a tombstone in the source's pack store. Without one the copy stays and is named, until `--replace-diverged`.

**Test.** `a_copy_of_a_database_that_the_source_has_lost_is_dropped_only_on_the_operators_word`.

**Cost.** While there is such a copy, the source's checkpoints are listed up to once a second.
