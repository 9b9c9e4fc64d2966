# A database that was attached to `:memory:` ignored its busy timeout

**Found by** a replay of random transactions, during the work on this release. Who ran it was not recorded.

**How it showed.** `BEGIN IMMEDIATE` on such a connection waited for as long as another held the exclusive lock, whatever its `busy_timeout`. If both
belonged to one thread, that was for ever. A replay of random transactions hung there. 0f4ad6b does the same.

**Cause.** Such a file sends `PRAGMA mmap_size` as each transaction begins, and did so even when it had got no snapshot. Preparing any statement starts the
busy handler's count afresh, so SQLite never saw it give up, and asked for the lock again.

**Fix.** The pragma is sent only once there is a snapshot.

**Test.** `a_handler_that_has_given_up_is_not_asked_again_for_a_database_that_is_attached_to_memory`.

**Cost.** None.
