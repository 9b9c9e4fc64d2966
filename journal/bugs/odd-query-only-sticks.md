# `query_only=-1` left a connection read-only

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** After `PRAGMA query_only = -1` or `256` in a failed transaction, the connection stayed read-only after its rollback. It came with the
fix in [release-lifts-poison.md](release-lifts-poison.md).

**Cause.** We took any number but 0 for true, and so left our own `query_only` in place as the application's. SQLite takes a negative number for false,
and older versions keep only a number's lowest byte.

**Fix.** A value counts as true only if it is so for every SQLite (`pragma::sets_flag`). Any other is refused in a failed transaction, as 0 is.

**Test.** `query_only_is_read_as_sqlite_reads_it`.

**Cost.** The newest SQLite takes 256 for true. If that is set between a transaction's writes and its lost commit, the rollback switches it off.
