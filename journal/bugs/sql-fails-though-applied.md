# `pagefold sql` reported a failure for a file that it had applied

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Started with SIGCHLD ignored, as by some daemons, it said "failed: No child processes" of each database. A second run applied the file twice. No release had this.

**Cause.** The status of each database's process was asked for before its report was read, and there is then none.

**Fix.** The report decides. The status only explains a missing one.

**Test.** `a_migration_that_was_applied_is_reported_so_though_the_ends_of_children_are_ignored`.

**Cost.** None.
