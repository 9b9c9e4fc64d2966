# Beside other writers, a transaction could not delete a row of over 4 MiB

**Found by** an independent tester of the operations, on be8351f. 0f4ad6b has it too.

**How it showed.** `BEGIN; DELETE` of a row of 5 MB was busy at `COMMIT`: "SQLite's pages were not those that the list of changed rows gives". A job that
started anew for each attempt failed ten times out of ten. So did an `UPDATE` that shortened the row.

**Cause.** The change is short, so it was listed. But to apply it is to walk the old row's overflow pages, which neither the client's check nor the owner does for so long a row.
[The earlier fix](long-row-with-early-id-is-busy.md) looked only at statements that write that much.

**Fix.** A change can't be listed if the row is too long either before or after it. The transaction then goes as pages.

**Test.** `a_row_that_is_too_long_to_list_can_be_deleted_or_shortened`.

**Cost.** A write that uses over 2 MiB of pages under row validation has them compared twice.
A transaction that deletes such a row, and inserts into a table that others write, [can now be busy even if the delete was rolled back](large-rollback-to-is-busy.md).
