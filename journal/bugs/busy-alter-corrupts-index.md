# A statement that was busy halfway left a trace, and COMMIT succeeded

**Found by** outside readers of 0f4ad6b, in their check of the promises.

**How it showed.** Beside other writers `ALTER TABLE … ADD COLUMN … CHECK` was busy, the application committed all the same, and its connection later
broke a unique index (`promises/busy_alter_corrupts_index`). Half of an `INSERT` that read `pragma_page_count` could be saved too.

**Cause.** SQLite runs a pragma as the last step of some writes. We refused it for a padded file, and SQLite undoes at most the pages after a busy
error.

**Fix.** A pragma that is refused while a write is being stepped fails the whole transaction (`Machine::note_refusal`). If a local main database was
shown the pragma, the refusal comes through the `Mailbox`. A failed transaction's `COMMIT` is stopped by the trace callback if the file would not be
asked.

**Test.** `a_statement_that_is_refused_after_it_has_written_fails_its_transaction`.

**Cost.** Such a transaction must be run again as a whole. Its retry sees the true file.
