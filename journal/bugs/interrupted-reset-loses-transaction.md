# After an interrupted reset, a driver's `commit()` succeeds with nothing saved

**How it showed.** The documents admitted it. Under the application's own trace callback, a statement with `RETURNING` is reset inside a transaction during an outage,
FTS5 in SQLite 3.40 needs a page just then, and the application interrupts the wait. Only the connection's next use fails.

**Cause.** SQLite rolls back, Python ignores what a reset returns, and its `commit()` runs nothing outside a transaction.

**Fix.** Still open. Only our own trace callback can open an empty transaction in its place.
[failed-operations.md](../failed-operations.md#a-module-that-reads-as-a-statement-ends) has what was tried, and nothing more has been.

**Test.** `client/interrupted_reset_loses_transaction`, which is expected to fail.

**Cost.** None, as nothing has changed.
