# After an interrupted reset, a driver's `commit()` succeeds with nothing saved

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. Under the application's own trace callback, a statement with `RETURNING` is reset inside a transaction during an outage,
FTS5 in SQLite 3.40 needs a page just then, and the application interrupts the wait. Only the connection's next use fails.

**Cause.** SQLite rolls back, Python ignores what a reset returns, and its `commit()` runs nothing outside a transaction.

**Fix.** Our trace callback opens an empty transaction in its place, and now does so beside the application's: see [own-trace-callback-deafens](own-trace-callback-deafens.md).

A callback that was set while the statement was open still made its reset go unheard, since a reset runs no instruction. We had thought that SQLite has no other hook there. It does: it calls the callback of
`sqlite3_profile` for any statement that it has timed, and only then looks at the trace callback. So ours takes that place while a write with rows is open, and puts the relay in front just in time.

**Still open** with `PAGEFOLD_SQLITE_INTERNALS=off`, or if the application uses `sqlite3_profile` too (`transactions/unheard_reset_loses_transaction`). Its public setter would replace the application's unseen.
A local file loses an interrupted reset in the same way. [failed-operations.md](../failed-operations.md#a-module-that-reads-as-a-statement-ends) has what else was tried.

A prototype cleared the interruption at each read, so that the reset went on waiting. It then outlasted an outage of 8 s and kept its transaction. But an interruption just before the reset still lost it,
with no read and no outage, and did the same on a local file. So the bug would stay, `sqlite3_interrupt` could no longer end a wait for a dead cluster, and `off` would write to private memory. It was not kept.

**Test.** `a_flush_that_fails_at_a_reset_fails_the_commit_if_the_application_logs_its_statements`, and `transactions/interrupted_reset_loses_transaction`, which fails without the second fix.

**Cost.** One more call as such a statement ends.
