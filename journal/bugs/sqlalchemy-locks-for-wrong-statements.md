# Under SQLAlchemy, some queries took the lock, and some writers did not

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** After a request's commit, a query that began with `WITH` or a comment held the lock until its session ended, in every request. And a program that sends
`BEGIN` from a listener, as SQLAlchemy's manual advises for savepoints, never took it, so its requests were left half done.

**Cause.** Such a query was taken for a write. And the dialect knew only of the transactions that it had begun itself.

**Fix.** Comments are skipped, and `WITH` is a read unless `INTO`, `UPDATE` or `DELETE` follows. A transaction that the program begins is treated as the dialect's own, unless it is exclusive or has `writers=one`.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_read_after_a_commit_takes_the_lock_in_a_transaction_that_a_listener_begins` and the next.

**Cost.** Such programs now take the lock [where others do](request-left-half-done.md).
