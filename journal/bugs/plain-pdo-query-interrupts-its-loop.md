# In plain mode, a query interrupted the loop round it

- **Found by** an independent tester of the fixes.
- **How it showed.** A join of temporary tables and the loop's next `fetch()` both gave `SQLITE_INTERRUPT`. 0.2.0 and full mode answer both.
- **Cause.** `refusal_of_doomed_query` goes by the query's words, and plain mode can stop a statement only by interrupting the connection.
- **Fix.** None yet.
- **Test.** `programs/plain_pdo_query_interrupts_its_loop`, which is expected to fail.
