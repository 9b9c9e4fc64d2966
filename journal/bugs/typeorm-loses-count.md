# Our errors made TypeORM lose count of its transactions

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With `writers: "many"`, in seven ways, none of them in a release.

- After one `save` had waited in vain for the lock, or met an outage, later ones ran in no transaction, and one that failed was half saved.
- A request that was turned away from another's transaction rolled that back, if its own time ran out just then. The rest of the other's statements committed one by one.
- After a transaction with a nested one had [given way](node-retry-drops-other-request.md), every save succeeded and none was committed.
- So it was after a request had been turned away, had joined later, and was refused its `ROLLBACK TO`.
- A `SAVEPOINT` that could not get the lock, or that came from a transaction that had given way, was busy. TypeORM rolled everything back, and the other caller's later statements committed one by one.
- A request that could have waited joined another's transaction if that had the lock. It was answered, and then rolled back with the other, or left open for ever.
- The `ROLLBACK` of a request that was turned away ended a transaction that had given way. That one's later statements were saved, though it failed.

**Cause.** TypeORM keeps one count for all its callers, and statements failed that can't fail on a file. We had made a plain `BEGIN` exclusive. We had refused a `SAVEPOINT`, but not the
`ROLLBACK` that follows. And the transaction that we put in another's place lacked its savepoints.

**Fix.** A plain `BEGIN` that can't get the lock goes on without it. An attempt that has been turned away rolls back nobody else's transaction, until it has joined one. The savepoints are made again.
A `SAVEPOINT` that can't get the lock succeeds, and the write after it is busy. A request that can be repeated never joins another's transaction.

**Test.** In `tests/tests/clients/package.js`: the eight tests after "TypeORM goes on saving after that".

**Cost.** Such a transaction can wait for the lock twice before it fails. A request also waits, for up to its timeout, for another's transaction that has the lock.

TypeORM also [loses count by itself](typeorm-mixes-up-transactions.md).
