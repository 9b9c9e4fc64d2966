# A failed TypeORM transaction saved its other items' writes

**Found by** an independent test of the fixes to the packages.

**How it showed.** In `transaction(m => Promise.all(…))` one item threw. The updates were undone, and the other items' inserts were saved.

**Cause.** [An earlier fix](typeorm-write-lands-in-anothers-level.md) had a transaction's queries take turns. The items no longer went in step, so the `ROLLBACK` got ahead of their next writes.

**Fix.** If a query has had to wait for its turn, the rollback first lets all ready promises run. The items are then at least as far as on a local file. A write that is still queued behind its rollback fails.

To refuse every write of a runner that has rolled back was turned down: programs and subscribers log a failure that way. So an item that awaits a timer and writes after the rollback is saved, as on a local file.

**Test.** `repeats/typeorm_failed_transaction_saves_queued_writes`. Of 192 shapes of such a failure, a local file saved something in all, and the package does in 28, where an item throws before any query.
