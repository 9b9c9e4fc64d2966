# A holder that was ended beside a cursor failed its next transaction too

**Found by** an independent tester of the [names for holds](../names-for-holds.md).

**How it showed.** After its `ROLLBACK`, the next transaction got `SQLITE_INTERRUPT`. Until the cursor was closed, writes got `SQLITE_BUSY_SNAPSHOT`, which invites a retry.

**Cause.** SQLite rolls back when a write fails with `SQLITE_INTERRUPT`. Beside a cursor such a rollback is kept as unreported, even past a `ROLLBACK`,
and is given as a busy error wherever a module might swallow it.

**Fix.** For the end of a hold, that report keeps its code, and lasts only until the empty transaction in place of the ended one is rolled back or has its `COMMIT` refused.

**Test.** `tests/scenarios/servers/ended_holder_fails_its_next_transaction.py` and `tests/scenarios/packages/ended_repeatable_function_runs_again.py`.

**Cost.** None.
