# In plain mode, an outage alone ended a transaction at an unheard reset

**Found by** the control of [a prototype](interrupted-reset-loses-transaction.md), which failed before it had been interrupted.

**How it showed.** With `PAGEFOLD_SQLITE_INTERNALS=off`, a trace callback was set while a write with `RETURNING` was open. Its reset met an outage that outlasted `PAGEFOLD_TIMEOUT`. SQLite rolled back,
and Python's `commit()` found nothing to do.

**Cause.** Such a reset should wait for its page. But in that mode only a probe shows that the callback has been replaced, and none ran at a read. So the statement was taken to be still in its step.

**Fix.** The probe runs when a read fails beside such a write.

**Test.** `transactions/unheard_reset_gives_up_in_outage`, which fails without the fix.

**Cost.** That reset waits, as the manual says.
