# A copy that failed changed the settings of one that had succeeded

**Found by** an independent tester.

**How it showed.** One `create --from` stalled and lost the lock. Another, with another template, succeeded. The first then gave that database loose ids and a window of 5 s.

**Cause.** The second took over the first's empty database, and a change of a setting names neither the lock nor a version.

**Fix.** Only a copy with the same settings [can take over](refused-copy-takes-anothers-name.md), so a late change gives what the winner wanted too. It could still undo a change that an admin makes to the new database during the stall.

**Test.** `losing_copy_changes_winners_settings`, in `tenants`.

**Cost.** As for that fix.
