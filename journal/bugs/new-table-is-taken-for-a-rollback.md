# `CREATE TABLE` was busy beside other writers, as if it were a rollback

**Found by** a run of SQLite's TCL suite, beside the [check of the promises](../promise-check.md).

**How it showed.** `tests/suites/run --rows tcl` had 226 failures that nothing explained, where 0f4ad6b has 2 in the same files. With any database attached,
a `CREATE TABLE` that the process had run before was busy, though nobody else was writing: "a rollback to a savepoint could not be followed". Nothing was saved, and a second try succeeded.

**Cause.** A write with nothing in SQLite's cache was taken for part of a `ROLLBACK TO`. But while the schema fits the first page, `CREATE TABLE` reads no other before
it writes its new one. In 0f4ad6b that took a transaction that was already validated by rows. Since then a lone schema change on a connection with several databases can begin as one too.

**Fix.** A new page that the journal does not hold is no part of a rollback. The transaction goes on as pages, as after any other ordinary write.

**Test.** `making_a_table_beside_other_writers_is_not_taken_for_a_rollback`.

**Cost.** None. One of the 226 is left, and is now among the suite's differences: an index of an attached database begins at another page.
