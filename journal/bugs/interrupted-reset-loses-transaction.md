# After an interrupted reset, a driver's `commit()` succeeds with nothing saved

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. Under the application's own trace callback, a statement with `RETURNING` is reset inside a transaction during an outage,
FTS5 in SQLite 3.40 needs a page just then, and the application interrupts the wait. Only the connection's next use fails.

**Cause.** SQLite rolls back, Python ignores what a reset returns, and its `commit()` runs nothing outside a transaction.

**Fix.** Our trace callback opens an empty transaction in its place, and now does so beside the application's: see [own-trace-callback-deafens](own-trace-callback-deafens.md).
Still open on a connection that stays unheard.
[failed-operations.md](../failed-operations.md#a-module-that-reads-as-a-statement-ends) has what else was tried.

**Test.** `a_flush_that_fails_at_a_reset_fails_the_commit_if_the_application_logs_its_statements`. What is left is shown by
`client/interrupted_reset_loses_transaction`, which is expected to fail.

**Cost.** None of its own.
