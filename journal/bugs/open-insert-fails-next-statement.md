# The first time that an `INSERT … RETURNING` is left open, the next statements fail

**How it showed.** The documents admitted it. Beside other writers, with loose ids and no conflict, the next query fails and the next write is `SQLITE_READONLY`.
Inside a transaction the query can get `SQLITE_ABORT` instead of a busy error.

**Cause.** A statement that has always been finished before the next gets its loose id from a marking row, which no other statement may see. So the
transaction is failed, and that statement takes exact ids from then on.

**Fix.** Still open. Nothing has been tried.

**Test.** `client/open_insert_fails_next_statement`, which is expected to fail.

**Cost.** None, as nothing has changed.
