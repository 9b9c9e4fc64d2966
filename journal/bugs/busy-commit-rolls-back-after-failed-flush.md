# A busy `COMMIT` rolled back after a failed flush of FTS5

**Found by** the test suite, in `careless_clients_of_rich_schemas…`.

**How it showed.** Once, in `careless_clients_of_rich_schemas…`. In an outage a write failed, and the `COMMIT` after it gave `SQLITE_BUSY_SNAPSHOT` and left no transaction open. Nothing was saved, but a program
that went on would have committed its next statements one by one. It takes a newer SQLite than 3.40 and extended result codes, as in better-sqlite3 and rusqlite.

**Cause.** FTS5 flushes as a savepoint or a statement's journal is opened. If that fails it keeps the code, and gives it again at the commit with no call to the file. SQLite keeps a transaction open only after a plain `SQLITE_BUSY`.
The trials of `failed_requests` did not see it, since Python leaves extended codes off.

**Fix.** Under `SAVEPOINT` a module's read fails with the plain code, as it does under `COMMIT`. If a `COMMIT` rolls back all the same, the trace callback opens an empty transaction that can't commit, as after any other such
rollback. Where that callback is not heard, a flush inside a write already failed with `SQLITE_ABORT_ROLLBACK`.

**Test.** `a_commit_after_a_failed_flush_is_never_busy_and_rolled_back`. With `PAGEFOLD_TEST_EXTENDED_CODES` set, all the trials use extended codes.

**Cost.** None.
