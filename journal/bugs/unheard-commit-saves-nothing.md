# An unheard `COMMIT` succeeded with nothing saved

**Found by** an independent reading of the journal, which had allowed it.

**How it showed.** A write was busy as FTS5 flushed, the program set a trace callback, and its `COMMIT` succeeded. Only the next use failed.

**Cause.** SQLite had rolled back, and an empty transaction stood in. Its `COMMIT` comes to no file, so only the trace callback could fail it.

**Fix.** The empty transaction is given a count of one broken foreign key, so SQLite itself refuses the commit, with that error. A rollback clears the count. Two other ways were weighed and not built: a write lock needs a snapshot, which an outage denies, and a write that is left running would keep the connection from closing. With `PAGEFOLD_SQLITE_INTERNALS=never` nothing is written, and it is still the next use that fails.

**Test.** `endings::an_unheard_commit_fails_…` (three). `a_failed_flush_never_lets_the_commit_succeed` has lost its allowance.

**Cost.** One more word of SQLite's private memory, which is proved when it is first needed.
