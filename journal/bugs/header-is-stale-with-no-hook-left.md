# `PRAGMA user_version` could be stale beside a progress handler, or in plain mode

**Found by** reading.

**How it showed.** A database was attached to `:memory:`. Inside a transaction the program set a trace callback and `locking_mode=EXCLUSIVE`, and its prepared pragma then read the past.

**Cause.** SQLite answers that from page 1, and no hook of ours was left.

**Fix.** Where a snapshot could outlast its transaction so, such a pragma is expired as each statement ends. Preparing it again comes to the file. One that is prepared after the last statement that we hear, or beside an open cursor, is not covered (`programs/header_is_stale_if_prepared_last`). It can't be expired as it is prepared, since it does not exist yet.

**Test.** `transactions/header_is_stale_with_no_hook_left`.

**Cost.** On such a connection, each use of those pragmas in a transaction has all statements prepared again.
