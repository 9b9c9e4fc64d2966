# In Python, a failed transaction's queries succeeded without its own rows

**Found by** a reading of the promises.

**How it showed.** After a caught error, `SELECT count(*)` gave 0 for a row that the transaction had inserted. C code in Python that began as the driver does had three lone inserts confirmed and lost.

**Cause.** Statements [run in the empty transaction](../failed-stays-failed.md), so that a program which never rolls back comes to its `commit()`. The driver was known only by where its text lies.

**Fix.** A statement with rows is refused there if it might use a table that the transaction has changed. And nothing runs there unless the stack shows that the driver is calling.

These were argued, and not built. To refuse everything stops every program that never rolls back. To end the transaction, so that the driver sends a new `BEGIN`, saves the second half
of one that catches its error: the two make the same calls. To run the lost writes again would give other ids and other random values.

A change of rows still runs, so its count of rows and its id can lack the lost writes. It is never saved (`programs/failed_update_misses_own_row`). To refuse that too would stop a program whose jobs only write.

**Test.** `programs/failed_transaction_misses_own_rows`.

**Cost.** A program that never rolls back, and whose every job starts with a query of such a table, now fails until it rolls back (`programs/python_job_that_reads_first_fails_for_good`). We chose that over a wrong answer. To let a query through when it is repeated would free that program, and answer wrongly to any that retries a failed query. With other databases attached, any query counts.
