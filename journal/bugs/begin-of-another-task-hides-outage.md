# Outside Node, another task's BEGIN still ends a transaction that an outage has failed

- **Found by** the developer who fixed [the same in Node](begin-of-another-handler-hides-outage.md).
- **How it showed.** With asyncio on one connection, an order's statements and its `COMMIT` succeeded, and the order was lost. 0.2.0 failed that `COMMIT`, so the loss is new.
- **Cause.** A `BEGIN` ends a failed transaction, so that a program which never rolls back gets over a failure. Three tasks send the same statements as one such program.
- **Fix.** None yet. Node's rule would cure it, but would leave those programs failing for good, which `programs/begin_fails_after_failure` forbids.
- **Test.** `programs/begin_of_another_task_hides_outage`, which is expected to fail.
