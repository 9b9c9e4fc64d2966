# Knex confirmed a commit that had lost

**Found by** an independent test of the packages.

**How it showed.** `await trx.commit()` succeeded for 568 bookings, of which 32 were not saved.

**Cause.** Knex catches the error of `BEGIN`, `COMMIT` and `RELEASE`, and gives it only to `executionPromise`. On a local file no conflict comes that late.

**Fix.** The package wraps the method that sends those statements. A commit is rejected if it, or its transaction's beginning, has failed. A write is refused once
an error has ended the transaction, since it would be saved alone.

**Test.** `in_node_a_caller_is_told_what_was_saved`.

**Cost.** The package defines one setter, `trxClient`, on `EventEmitter.prototype`.

Two other ways were weighed and not built. Taking the lock for Knex would leave a commit that fails in an outage silent. Finding Knex in `require.cache`, as for TypeORM,
misses a bundled copy. A program that uses Knex without our package has to await `trx.executionPromise`, since nothing below Knex can reject that promise.
