# The first time that an `INSERT … RETURNING` is left open, the next statements fail

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. Beside other writers, with loose ids and no conflict, the next query fails and the next write is `SQLITE_READONLY`.
Inside a transaction the query could get `SQLITE_ABORT` instead of a busy error.

**Cause.** A statement that has always been finished before the next gets its loose id from a marking row, which no other statement may see. So the
transaction is failed, and that statement takes exact ids from then on.

**Fix.** The query is now busy, which applications retry. It had been taken for a module that reads as the insert ends.
**That it fails at all is still open.** The insert's cursor pins the marked page in SQLite's cache, and to end the insert would take its rows from the application.
The other way is never to mark such a statement, and [loose-rowids.md](../loose-rowids.md#what-we-got-wrong) has its price: a fifth of the commits, and 13% aborts.

**Test.** `an_insert_that_is_left_open_never_shows_the_marking_row`. What is left is shown by
`client/open_insert_fails_next_statement`, which is expected to fail.

**Cost.** None.
