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

**Without `retry`** the `BEGIN` is refused and rolled back, and a write behind it was saved by itself, as on 0.2.0. That was left open at first, since nothing seemed to tell it from another request's.
But code that does not await its `BEGIN` sends the rest before it yields. So each runner that is made before the next microtask now fails with that `BEGIN`. To throw at once was turned down:
`manager.query` would turn that into a rejection again. The test is `packages/typeorm_saves_write_behind_refused_begin`. Another request that was already queued as a microtask can be refused too, with nothing saved.
A program that awaits something else and then writes, having ignored the `BEGIN`'s error, still has that write saved alone.
