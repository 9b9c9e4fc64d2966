# A query in a profile callback ended a failed transaction unseen

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** An application ran a query from its callback for each statement's end, as a log of slow queries might. A statement was busy halfway through a
transaction. The application carried on, and the rest was saved without the first half. With `SQLITE_TRACE_PROFILE` this came with [the relay](own-trace-callback-deafens.md).
With `sqlite3_profile` it is older.

**Cause.** SQLite announces that query as it does any other. We took it for the application's next statement, rolled back, and interrupted it. Only the callback was told.

**Fix.** A statement that starts while another's end is being told counts as one that runs inside that other. The transaction stays open, and fails at the application's own next statement.

**Test.** `a_query_in_a_profile_callback_never_ends_a_failed_transaction_unseen`.

**Cost.** One more pass over a connection's prepared statements as each starts. What such a callback runs goes by pages. Not measured.
