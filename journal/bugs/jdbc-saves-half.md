# JDBC saved the later writes of a failed transaction alone

**Found by** an independent tester.

**How it showed.** With `autoCommit` off, after a busy `commit()` that was only logged. With it on, after an outage and a `ROLLBACK TO`.

**Cause.** sqlite-jdbc begins only after an end that has succeeded. With `autoCommit` on it sends a `begin;` after each statement and ignores the error, which ended the failed transaction.

**Fix.** Its lone writes are refused until it rolls back or begins, as PDO's are. Its look is left to fail by itself, and ends nothing.

**Test.** `programs/jdbc_saves_rolled_back_writes`, `programs/jdbc_hidden_begin_saves_half`.

**Cost.** A pool that does not roll back after a busy commit gets errors for that connection's lone writes, until its next transaction.
