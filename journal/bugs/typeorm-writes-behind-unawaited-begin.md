# TypeORM's statements missed a BEGIN that was not awaited

**Found by** a review.

**How it showed.** Under `retry`, statements that were sent through the data source before its `query("BEGIN")` had answered ran outside that transaction, or were busy after 10 s.

**Cause.** Only a runner's own statements waited for its `BEGIN`, and the data source makes a runner for each statement.

**Fix.** All of the function's statements and nested transactions wait for that `BEGIN`, and fail if it does.

**Test.** `tests/scenarios/packages/typeorm_writes_behind_unawaited_begin.py`.

**Cost.** None.

**The fix was too narrow.** An independent tester found that a write was still refused behind a `SAVEPOINT`, a `BEGIN` with a comment, or the `ROLLBACK`. Only a text that started with `BEGIN` was known, and all that had waited for it
went on at once, and so joined its transaction. Each such statement now waits for the one before it. Subscribers and nested transactions don't, since that line may be waiting for them.
The test is `tests/scenarios/packages/typeorm_write_behind_rollback_is_refused.py`.

**Still open** without `retry`, as on 0.2.0. The `BEGIN` is refused and rolled back, and a write behind it is saved by itself, since nothing tells it from another request's
(`tests/known-bugs/packages/typeorm_saves_write_behind_refused_begin.py`).
