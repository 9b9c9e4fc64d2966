# A transaction that a trigger had rolled back went on through the gateway

**Found by** an independent tester of outside programs.

**How it showed.** With `Promise.all` in Drizzle, the inserts after a `RAISE(ROLLBACK)` were saved alone (`outside/drizzle_failed_transaction_is_saved_by_half`).

**Cause.** The gateway listed five kinds of failure after which SQLite may have left a transaction, and did not look whether it had.

**Fix.** It compares what the caller has begun and ended with SQLite's own state after every failure, and repeats a failure that has parted them. See [the design](../gateway-streams.md).

**Test.** `gateway/failed_transaction_stays_failed`, a random sweep with both of libSQL's clients. On 0.2.0, 23 of its transactions were wrong.

**Cost.** After `INSERT OR ROLLBACK` has failed, a caller must send `ROLLBACK` or `BEGIN` before its next statement.
