# Without our package, Knex confirmed a commit that had lost a conflict

**Found by** an independent test of drivers.

**How it showed.** With `writers=many`, `await trx.commit()` succeeded and nothing was saved.

**Cause.** Knex gives a failed `COMMIT` only to `trx.executionPromise`.

**Fix.** In Node, a transaction that begins with Knex's `BEGIN;` writes as under `writers=one`. A conflict then fails a statement, which Knex reports. Our package sends another text, and keeps its speed.

**Test.** The habit `handle` of `knex_saves_exactly_what_it_acknowledges`.

**Cost.** Those transactions take turns.

Still open if a fault fails the commit, as a disk's error would on a local file. The script now freezes the process. Knex fulfils that promise whatever SQLite returns, so only code inside JavaScript can do better.

That was tried on a local database, with `COMMIT` made to throw each of six SQLite codes, a `TypeError` and a `RangeError`. `trx.commit()` was fulfilled all eight times.
What is left to the extension is to end the process, never to return, or to refuse Knex's `BEGIN;`. But `knex.transaction(fn)` sent the very same statements, and reported all eight
errors. So each of those would break the programs that are right.
