# A holder that had lost the lock and changed nothing was not told

**How it showed.** `programs/lost_mutex_commit_succeeds`: a process was frozen inside `BEGIN EXCLUSIVE`, another took the lock and committed, and the first one's `COMMIT` succeeded.

**Cause.** Only the commit's message said that the lock was counted on, and with nothing to save none was sent.

**Fix.** Such a transaction asks the owner whether it still has the lock. If not, it is busy unless its snapshot is still the newest version.

**Still open.** After `BEGIN EXCLUSIVE` on a connection with attached databases, an unchanged one is not checked. SQLite tells it of the commit only once
the others have been saved, and with two files it ignores the answer. Failing there was tried. `BEGIN IMMEDIATE` with `writers=one` is checked in time.

**Test.** `a_holder_that_has_changed_nothing_is_told_if_another_has_committed_meanwhile`.
What is still open is shown by `programs/lost_mutex_with_attached_commits`, which is expected to fail.

**Cost.** Up to two more round trips for a transaction that takes the lock and commits no change.
