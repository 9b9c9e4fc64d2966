# With `SQLITE_DEBUG`, a conflict in a commit of two files was an I/O error

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A transaction wrote a Pagefold database and then an attached local file, and lost. `COMMIT` gave `SQLITE_IOERR_WRITE` and rolled back. Nothing was saved.

**Cause.** Such a build [can't be told busy at the sync](commit-check-comes-too-late.md), so the lock is taken at `xLock(EXCLUSIVE)`. But a cache flush or a spill had made that
call already, before the second file was written.

**Fix.** With such a build and another file attached, the cache is not flushed, and a spill inside a transaction takes the lock.

**Test.** `a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions` has the case `a_commit_of_two_files_is_busy_though_pages_were_written_before_the_second_joined`.

**Cost.** Only with such a build and an attached file: transactions go by pages, and large ones hold up other writers. Not measured.

**A file that was attached after the transaction had written pages** came too late for that. The next write now takes the lock as it starts, and is busy if it can't (`transactions/late_attach_makes_conflict_io_error`, which fails without this).
An independent test showed its cost: that write is busy for an unrelated commit too (`outcomes/late_attach_is_busy_in_debug_build`). It stays, since applications retry a busy error and not an I/O error.
