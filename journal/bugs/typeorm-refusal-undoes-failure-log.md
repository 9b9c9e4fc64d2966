# A refused TypeORM write undid the save that followed a rollback

**Found by** an independent test of [the fix before](typeorm-saves-writes-behind-its-rollback.md), which had caused it.

**How it showed.** The `save` in the `catch` of a failed transaction was confirmed and then undone, in 162 of 896 shapes of a `Promise.all`. And a runner that was used again after `release()` had all its later transactions refused.

**Cause.** A runner stayed marked as rolled back across a new start. Its `BEGIN` went through, others joined that, its own write was refused, and it rolled them all back.

**Fix.** A start clears the mark. None of the 896 shapes loses the save now.
To refuse the start was not tried: the package can't tell a late item from a program that uses its runner again.

**Cost.** A late item's `save` begins its own transaction and is saved, as on a local file. Something of the failed transaction is saved in 762 of the shapes, against 520 before this fix and 773 before either.

**Test.** `packages/typeorm_refused_save_undoes_failure_log` and `packages/typeorm_reused_runner_refuses_writes`.

**Still open.** The same sweeps, run for this fix, showed three more, all in `repeats`. No fix was tried.

| Script | Cause |
|---|---|
| `typeorm_late_nested_start_undoes_failure_log` | A nested transaction that begins after its outer one has ended is failed only after its `BEGIN`, and rolls back what has joined it. It should be refused before. |
| `typeorm_sibling_saves_after_rollback` | Queries take turns, so an item's `save` comes later than on a local file. In 22 of the shapes, with this fix or without, a row is saved where a local file saves none. This fix adds such timings for a lone item. |
| `typeorm_released_runner_refuses_bare_write` | The write can't be told from a late item's. |
