# A JDBC pool could not write after a busy commit

- **Found by** an independent tester of the fixes.
- **How it showed.** Under HikariCP, 20 of 20 later lone writes failed after 0, 2 or 3 calls of `commit()` and then `setAutoCommit(true)`. In 0.2.0 one failed.
- **Cause.** `follow_application` lifts the refusal only at exactly two `commit;` in a row.
- **Fix.** None yet.
- **Test.** `programs/jdbc_pool_cannot_write_after_busy_commit`, which is expected to fail.
