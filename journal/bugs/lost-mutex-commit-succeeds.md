# A holder that had lost the lock and changed nothing was not told

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/lost_mutex_commit_succeeds`: a process was frozen inside `BEGIN EXCLUSIVE`, another took the lock and committed, and the first one's `COMMIT` succeeded.

**Cause.** Only the commit's message said that the lock was counted on, and with nothing to save none was sent.

**Fix.** Such a transaction asks the owner whether it still has the lock. If not, it is busy unless its snapshot is still the newest version.

After `BEGIN EXCLUSIVE` with attached databases, SQLite tells an unchanged one of the commit only once the others have been saved, and with two files it ignores the
answer (`programs/lost_mutex_with_attached_commits`). So the trace callback asks as `COMMIT` starts. If the lock is lost it rolls back, and `COMMIT` gives `SQLITE_INTERRUPT`.

**Still open** on an unheard connection, where SQLite makes no earlier call. Failing at the late one was tried.
The lock is now asked about there, and if it is lost, the connection's next use of that database fails.

**Test.** `a_holder_that_has_changed_nothing_is_told_if_another_has_committed_meanwhile` and
`a_holder_with_attached_databases_is_told_of_a_lost_lock_before_any_of_them_is_saved`, and for the next use
`an_unheard_holder_with_attached_databases_is_told_of_a_lost_lock_by_its_next_use`.
What is still open is shown by `programs/lost_mutex_with_attached_commits`, which is expected to fail.

**Cost.** Up to two more round trips for a transaction that takes the lock and commits no change.
