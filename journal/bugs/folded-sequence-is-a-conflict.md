# A large transaction lost to another table's sequence after a fold

**Found by** an independent test of [an earlier fix](deleted-sequence-is-merged.md).

**How it showed.** After `gc` or a restart, its `COMMIT` was busy because another had inserted into a different `AUTOINCREMENT` table.

**Cause.** The merge reads `sqlite_sequence` as of the commit's snapshot, and took a page that was not in memory for a conflict.

**Fix.** The owner reads up to eight such pages beforehand, and they go with the commit. To read them into the cache, as for other stale pages, was tried first and did not help:
the cache keeps no superseded page once its successor has been folded. A table of more pages can still lose in this way, and wins at its retry.

**Test.** `transactions/large_insert_loses_to_other_tables_sequence`.

**Cost.** Those reads, and up to eight pages of memory while the commit waits.
