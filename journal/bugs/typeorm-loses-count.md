# Our errors made TypeORM lose count of its transactions

**How it showed.** With `writers: "many"`, in three ways, none of them in a release.

- After one `save` had waited in vain for the lock, or met an outage, later ones ran in no transaction, and one that failed was half saved.
- A request that was turned away from another's transaction rolled that back, if its own time ran out just then. The rest of the other's statements committed one by one.
- After a transaction with a nested one had [given way](node-retry-drops-other-request.md), every save succeeded and none was committed.

**Cause.** TypeORM keeps one count for all its callers, and statements failed that can't fail on a file. We had made a plain `BEGIN` exclusive. We had refused a `SAVEPOINT`, but not the
`ROLLBACK` that follows. And the transaction that we put in another's place lacked its savepoints.

**Fix.** A plain `BEGIN` that can't get the lock goes on without it. An attempt that has been turned away rolls back nobody else's transaction. The savepoints are made again.

**Test.** In `tests/tests/clients/package.js`: the three tests after "TypeORM goes on saving after that".

**Cost.** Such a transaction can wait for the lock twice before it fails.

TypeORM also loses count on a local file, if two transactions begin in the same turn of the event loop. We leave that as it is.
