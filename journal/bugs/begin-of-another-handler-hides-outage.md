# Another handler's BEGIN ended a transaction whose owner had heard of no failure

- **Found by** an independent tester of the fixes.
- **How it showed.** With better-sqlite3 and our package, each statement of an order succeeded, and so did its `COMMIT`. The order was lost, and another handler's row was saved though that one was told of an error. 0.2.0 failed the `COMMIT`.
- **Cause.** `ends_before` takes any `BEGIN` for a sign that the application is done with the failed transaction. On a shared connection the one who heard, the one who begins and the owner can all differ.
- **Fix.** In Node, a `BEGIN` inside a failed transaction is refused, and changes nothing, until that has had a `COMMIT` or `ROLLBACK`. Only the owner sends those. Prisma's adapter, which begins again after a failed `COMMIT`, is served as before.
- **What would not do.** Asking whether the program has been told: it had, through the query's handler. The connection sees the very statements of `programs/begin_fails_after_failure`, where the `BEGIN` must succeed. So the rule goes by the runtime.
- **Test.** `programs/begin_of_another_handler_hides_outage`, with `BEGIN` and `BEGIN IMMEDIATE`. Both lost the order without the fix.
- **Cost.** A Node program that sends neither after a failed statement has each `BEGIN` refused until it does.
- **Elsewhere.** [Other runtimes, and plain mode,](begin-of-another-task-hides-outage.md) end the transaction and fail that `BEGIN`.
