# Outside Node, another task's BEGIN ended a transaction that an outage had failed

- **Found by** the developer who fixed [the same in Node](begin-of-another-handler-hides-outage.md).
- **How it showed.** With asyncio on one connection, an order's statements and its `COMMIT` succeeded, and the order was lost. 0.2.0 failed that `COMMIT`, so the loss was new, and never released.
- **Cause.** A `BEGIN` ends a failed transaction, so that a program which never rolls back gets over a failure. Three tasks send the same statements as one such program.
- **Fix.** A `BEGIN` succeeds there only once the failed transaction has had a `COMMIT`. Otherwise it ends that and fails, as in 0.2.0. Node's rule would have left such programs failing for good.
- **Test.** `programs/begin_of_another_task_hides_outage`.
- **Cost.** A program that does not roll back has one `BEGIN` refused. `programs/begin_fails_after_failure` had demanded the success that caused this loss, and now demands that refusal.
