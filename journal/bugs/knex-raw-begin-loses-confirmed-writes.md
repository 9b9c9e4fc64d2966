# A transaction that `knex.raw` or `node:sqlite` began lost other requests' confirmed writes

**Found by** an independent tester of programs.

**How it showed.** With `writers: "many"`, other requests' inserts joined a transaction that awaited, were confirmed, and were undone when it lost a conflict: up to 44 of 2,000 (`programs/knex_raw_begin_loses_confirmed_writes`, `programs/node_sqlite_loses_confirmed_writes`). The sweep showed the same for a `BEGIN` after a comment or after another statement.

**Cause.** A wrapper took the lock where it recognised such a transaction, and everything else ran without.

**Fix.** Under Node the extension has `writers=one`, and a wrapper names only those that it knows to be safe. See [the design](../unnamed-takes-the-lock.md).

**Test.** `node/joined.js`, a random sweep over drivers and ways to begin, which fails on 0.2.0. `packages/node_sqlite_loses_write_after_long_read` and `packages/node_sqlite_loses_joined_write_by_uri` are from the independent test of a first fix.

**Cost.** The transactions of `node:sqlite` and of `knex.raw` take turns, and so do lone writes with `RETURNING`.
