# A follower's backup had a database as live that the source had erased

**Found by** an independent test of the operator's tools.

**How it showed.** `drop --forever` succeeded in the source. A `backup` of the follower that began after it exited with 0, and a recovery of that made the database live.

**Cause.** `backup` waits for the lag, and that counted only live databases and those whose drop can be undone. An erased one left it at the next census, though its copy's task takes up to a second to notice.

**Fix.** An erased or unlisted database counts for as long as it has a live copy, or a task from before the drop may be making one.

Two simpler rules were turned down. To count all that is unsettled would show the age of any erased database as lag when `follow` first meets it. To count every live copy would raise the lag for ever
for a database of which the source has no record, and fail the very backups that could save it. So that one counts only until its task has found that out.

**Test.** `regions/follower_backup_keeps_erased_database_live`, which failed in its first round before.

**Cost.** Such a backup waits a second or two longer, and fails if the copy can't be dropped.
