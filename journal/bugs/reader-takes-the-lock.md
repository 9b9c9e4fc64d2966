# With `writers=one`, a transaction that only read kept the writers out

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/reader_takes_the_lock`: `CREATE TABLE out.t AS SELECT …` took the lock on the database that it read. And a long report
kept writers out to its end, if it began with the same statement as transactions that had written.

**Cause.** `CREATE` was taken for a write to every database that it opened. A transaction that was expected to write renewed its turn with every read.

**Fix.** Beside an attached database, a change of the schema takes the lock only when SQLite says that it writes here. A transaction that is only
expected to write gives up its turn once it has read for 0.4 s. **Still open:** the first such reader of a process still waits for its turn, and then reads whether it has got it or not.
Up to its first read it is the same as the writers before it. Giving up after a second in which nobody had committed was tried, and undone: every such writer
then failed behind any long transaction, each time, to spare one reader one wait.
No rule can spare both. While another holds the lock, the two have made the same calls, so they get the same answer. If that is a row at once, the writer fails as soon as the holder changes the row.
If it is a wait, the reader waits. Never waiting is what a local file does, where TypeORM fails 305 operations of 320 against 32 here. Asking for more evidence first only moves the case to a later reader.

**Test.** `a_copy_into_an_attached_database_neither_takes_the_lock_nor_waits_for_it`, `a_long_report_that_was_taken_for_a_writer_lets_the_writers_in`,
`a_plain_begin_that_waits_its_turn_is_not_overtaken_by_a_long_transaction`.
What is still open is shown by `programs/reader_is_taken_for_writer`, which is expected to fail.

**Cost.** A transaction that reads for longer than that before its first write can be overtaken, as on a local file in WAL mode.
Among concurrent writers, and where programs can't be read, a change of the schema beside an attached database can now [leave free pages](attached-schema-change-leaves-free-pages.md).
