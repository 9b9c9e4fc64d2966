# `journal_mode=WAL` left the journal off

**Found by** outside readers of 0f4ad6b.

**How it showed.** After `OFF` and then `WAL`, rows that had been rolled back were committed (`programs/wal_leaves_journal_off`).

**Cause.** SQLite keeps the old mode for a file that has no shared memory.

**Fix.** A request for WAL first sets `DELETE` on each of the connection's Pagefold databases that is in `OFF`. It fails if the open transaction has
written, since the mode can't change then. When the main database is not Pagefold's, the trace callback hears the pragma.
That left a connection with a callback of its own (`client/attached_database_keeps_journal_off`), where SQLite makes no call at all. So a database that is attached to
such a main one leaves `OFF` whenever it begins to write. If we must keep out of SQLite's memory, an unheard commit that has had no journal is refused.

**Test.** `asking_for_wal_always_leaves_a_working_rollback` and `a_request_for_wal_that_goes_unheard_never_saves_what_was_rolled_back`.

**Cost.** One more look at each statement's first word, and one byte of SQLite's pager that is read and written. Such an attached database has a journal though `OFF` was asked for. Not measured.
