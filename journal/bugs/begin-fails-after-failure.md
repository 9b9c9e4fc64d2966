# The `BEGIN` after a failed transaction failed too

**Found by** an independent tester.

**How it showed.** Prisma's adapter then kept its mutex for good. Spring on HikariCP had no transactions on that connection any more, and saved those that threw (`spring_pool_saves_rolled_back_transactions`).

**Cause.** The failed transaction was ended by failing the next statement, whichever that was.

**Fix.** It is rolled back before a `BEGIN`, which succeeds. By [the rule](../failures-that-are-heard.md), the statement after that tells of a `COMMIT` that may have been dropped.

**Test.** `programs/begin_fails_after_failure`.

**Cost.** A program that does not roll back after a busy `COMMIT` still loses one more transaction, unless it is in Python.
