# A busy statement that was not reset spoiled what came after it

**Found by** outside readers of 0f4ad6b.

**How it showed.** After a lost `COMMIT` and its `ROLLBACK`, a connection read the past and every retry lost (`client/busy_commit_keeps_snapshot`). A
write beside a busy one was rolled back at that one's reset (`client/write_beside_busy_one_is_lost`).

**Cause.** SQLite leaves a busy statement running, and some drivers reset it only before its next use.

**Fix.** The trace callback resets it as the next statement starts (`stalled.rs`). Without the callback the file resets a busy `COMMIT` during
`ROLLBACK`, refuses the snapshot after any other rollback, and reports a write that was rolled back with another.

**Test.** `a_busy_commit_that_is_not_reset_keeps_no_snapshot_after_the_rollback` and
`a_write_beside_a_busy_one_that_is_not_reset_is_saved_or_the_next_use_fails`.

**Cost.** The application's own reset of such a statement succeeds, where it repeated the busy error.
