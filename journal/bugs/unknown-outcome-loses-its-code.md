# An unknown outcome gave a plain `SQLITE_IOERR`

**Found by** an outside check of the promises under all faults, in one of ten commits of unknown outcome. aebd363 has it too.

**How it showed.** A lone `INSERT` that called a function of the application's met an outage at its commit. It gave `SQLITE_IOERR`, which promises that nothing was saved, and it had been saved.
`PRAGMA pagefold_error` had the right words. With `PAGEFOLD_SQLITE_INTERNALS=off`, or inside `BEGIN`, the code was `SQLITE_IOERR_FSYNC`.

**Cause.** Such a statement's connection is marked with an error code, by asking the statement for a column that it lacks. A pragma of ours wipes the mark, so it was renewed after each, also while the failed
statement rolled back. Any call for a column passes the statement's pending code through the connection's mask, which drops the extended part unless the application has asked for it.

**Fix.** The mark is renewed through our own pragma's statement. The running one is still used if that could not be prepared, as after an interrupt, and no test covers that case.

**Cost.** None was measured. It makes the same number of calls.

**Test.** `transactions/unknown_outcome_loses_its_code`.
