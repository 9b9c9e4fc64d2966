# TypeORM went on in a transaction that an error had rolled back

**Found by** an independent test of the packages.

**How it showed.** After an outage in one nested transaction, the outer commit succeeded with nothing saved, or all later transactions were busy. After a trigger's `RAISE(ROLLBACK)`, later writes were confirmed and never saved.

**Cause.** The next `SAVEPOINT` began a new transaction. TypeORM's count of levels was of the old one, so it committed that, or never ended it.

**Fix.** The package opens an empty transaction with the same savepoints, and refuses writes and commits in it. TypeORM's rollbacks then work, and send their events. To reset its count instead would have lost those.

**Test.** `typeorm_confirms_transaction_lost_in_outage`, `typeorm_confirms_writes_of_stuck_transaction` and `typeorm_stays_busy_after_outage` in `tests/scenarios/packages`, and a case of `outcomes.js`.

**Cost.** Others' writes on the connection are busy until TypeORM has rolled back.
