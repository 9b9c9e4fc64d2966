# A failed TypeORM transaction saved its other items' writes

**Found by** an independent test of the fixes to the packages.

**How it showed.** In `transaction(m => Promise.all(…))` one item threw. The updates were undone, and the other items' inserts were saved.

**Cause.** [An earlier fix](typeorm-write-lands-in-anothers-level.md) had a transaction's queries take turns. The items no longer went in step, so the `ROLLBACK` got ahead of their next writes.

**Failed attempt.** The rollback first let all ready promises run. A second independent test showed that any job beside it then joined the doomed transaction: 20 saves confirmed, none there. It also missed a lone item.

**Fix.** The rollback is not put off. Its runner's writes are refused while it is under way, and from the runner's release until no promise is ready. Subscribers, and a program that has awaited its own rollback, may still log the failure.
An item that awaits a timer and writes later is saved, as on a local file. So is one that [begins a transaction of its own](typeorm-refusal-undoes-failure-log.md).

**Test.** In `repeats`: `typeorm_failed_transaction_saves_queued_writes`, `typeorm_lone_item_writes_behind_rollback`, `typeorm_unawaited_rollback_undoes_later_write` and `typeorm_late_rollback_undoes_failure_log`.
