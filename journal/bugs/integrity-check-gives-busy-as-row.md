# `integrity_check` reported a busy error as a finding

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** On SQLite 3.44, beside an open cursor whose snapshot others had passed, the pragma gave the row "unable to validate the
inverted index for FTS5 table …: database is locked" (`client/integrity_check_gives_busy_as_row`). The database was sound. A local file in WAL mode does the same.

**Cause.** That release has a full-text index check itself by an `INSERT`, and gives any error as a finding. Since [same-value-write-is-lost](same-value-write-is-lost.md) was
fixed, a write that changes nothing is validated, and this one lost.

**Fix.** That one statement, inside an integrity check, counts as the reader that it is.

**Test.** `a_full_text_index_that_checks_itself_beside_a_cursor_meets_no_conflict`.

**Cost.** None.

**With `writers=one`** that `INSERT` also waited for the lock, and gave the same row if another writer kept it. Outside a transaction it now takes none
(`a_full_text_index_that_checks_itself_does_not_wait_for_the_one_writer`). A local file in WAL mode gives that row
too: beside three writers it did so in 14,437 checks of 15,095.

**Inside a transaction** we long thought that it must take the lock, since SQLite asks for none at a later write. The [independent check](../promise-check.md) met that case twice.
But the trace callback hears the later write start. So the transaction now stays a reader, and that write takes the lock, or is busy at its first page
(`a_full_text_index_that_checks_itself_leaves_its_transaction_a_reader_until_it_writes`). Beside a cursor, which may hold that page, the error is `SQLITE_READONLY`.
A blob is not heard, so one that is written after the check is validated without the lock.
If the `INSERT` fails for any other reason, as in a transaction that has already failed, the check is interrupted.
