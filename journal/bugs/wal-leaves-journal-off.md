# `journal_mode=WAL` left the journal off

**How it showed.** After `OFF` and then `WAL`, rows that had been rolled back were committed (`programs/wal_leaves_journal_off`).

**Cause.** SQLite keeps the old mode for a file that has no shared memory.

**Fix.** A request for WAL first sets `DELETE` on each of the connection's Pagefold databases that is in `OFF`. It fails if the open transaction has
written, since the mode can't change then. When the main database is not Pagefold's, the trace callback hears the pragma.
**Still open** with such a main database and a callback of the program's own: a pragma that names no database is not heard.

**Test.** `asking_for_wal_always_leaves_a_working_rollback`.
What is still open is shown by `client/attached_database_keeps_journal_off`, which is expected to fail.

**Cost.** One more look at each statement's first word, not measured.
