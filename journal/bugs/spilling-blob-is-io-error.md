# A conflict was an I/O error for a large blob behind a local file

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A local main database had a Pagefold one attached. Inside a transaction that had lost, writing more to a blob than SQLite's cache holds gave
`SQLITE_IOERR_LOCK`, and the next statement `SQLITE_INTERRUPT`. Nothing was saved. 0f4ad6b was busy at `COMMIT`. And after a `sqlite3_db_cacheflush` that had
lost in the same way, `COMMIT` was busy and yet rolled back.

**Cause.** Such a transaction takes the exclusive lock as its cache spills. The refusal was taken for a commit that had failed as the blob was closed, which
is reported at the next use, or for one that SQLite was about to roll back.

**Fix.** A busy error inside a transaction is neither. The transaction stays open, and its commit fails.

**Test.** `a_blob_that_outgrows_the_cache_and_loses_behind_a_local_file_is_only_busy` and
`a_busy_commit_stays_open_after_a_cache_flush_that_lost_behind_a_local_file`.

**Cost.** None.
