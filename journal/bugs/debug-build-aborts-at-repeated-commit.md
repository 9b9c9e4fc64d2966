# With `SQLITE_DEBUG`, repeating a lost `COMMIT` behind a database in memory aborted the process

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A transaction wrote `:memory:` and an attached Pagefold database, and lost. `COMMIT` was busy, and a second one failed an assertion in `sqlite3PagerExclusiveLock`. 0f4ad6b does the same.

**Cause.** The database in memory had finished the first phase of its commit when ours was busy at the sync. Such a build asserts that this is not begun again.

**Fix.** Behind any database that is being written, such a build's commit takes the lock first, [as it does beside another file](commit-check-comes-too-late.md).

**Test.** `a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions` has the case `a_lost_commit_behind_a_database_in_memory_can_be_repeated`.

**Cost.** Only with such a build: a database that is attached to one in memory pays [what it does beside a file](debug-build-calls-conflict-io-error.md). Not measured.
