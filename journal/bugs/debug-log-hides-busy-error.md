# With `DEBUG`, Django turned a conflict into "interrupted"

**Found by** an independent test of SQL and the drivers.

**How it showed.** `transaction(fn)` raised that error, and did not repeat.

**Cause.** To log the busy statement, Django sends `SELECT QUOTE(?)` in the transaction that has failed.

**Fix.** The backend quotes on a connection in memory.

**Test.** `PlainAtomic` in `in_python_a_caller_is_told_what_was_saved`.

**Cost.** One such connection for each statement that is logged.
