# JDBC saved the later writes of a failed transaction alone

**Found by** an independent tester.

**How it showed.** With `autoCommit` off, after a busy `commit()` that was only logged. With it on, after an outage and a `ROLLBACK TO`.

**Cause.** sqlite-jdbc begins only after an end that has succeeded. With `autoCommit` on it sends a `begin;` after each statement and ignores the error, which ended the failed transaction.

**Fix.** Its lone writes are refused until it rolls back or begins, as PDO's are. Its look is left to fail by itself, and ends nothing.

**Test.** `programs/jdbc_saves_rolled_back_writes`, `programs/jdbc_hidden_begin_saves_half`.

**Cost.** At first, Spring's pool then had 20 of 20 lone writes refused (`spring_lone_writes_fail_after_one_conflict`, by another tester). It never rolls back, and turns `autoCommit` on,
which sends one more `commit;`. So exactly two in a row now lift the refusal. A worker that repeats its commit just once makes the same calls, and is saved in part as in 0.2.0
(`programs/jdbc_second_commit_saves_later_writes`). We chose that over stopping Spring's defaults after any conflict. The lock for all of JDBC would cure both, and cost it all concurrency.
