# A Node request met another's transaction, with one writer or under Knex

**Found by** random trials, during the work on this release. Who ran them was not recorded.

**How it showed.** In random trials of three requests on one connection. With `writers: "one"` and `retry` round each, TypeORM lost an acknowledged write in 80 of 298.
With `"many"`, after a Knex transaction outside `retry` had lost at `COMMIT`, the next request failed with `SQLITE_INTERRUPT`.

**Cause.** A request waited for another's transaction only with many writers. And a lost transaction, which Knex does not roll back, was ended only if it was in `retry` and the next statement was another's.

**Fix.** A request that can be repeated waits with either setting. Knex's lost transaction is rolled back before any statement but its own `COMMIT` or `ROLLBACK`.

**Test.** In `tests/tests/clients/package.js`: "a busy commit under Knex does not fail whoever has the connection next, in retry or outside", and the next.

**Cost.** With one writer too, a request in `retry` waits, for up to its timeout, for another's transaction on its connection.
