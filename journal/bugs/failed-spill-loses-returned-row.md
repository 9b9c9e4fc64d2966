# A returned row of just over 16 MiB was lost if `TMPDIR` was unusable (partly open)

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** With `TMPDIR` naming no folder, a lone `INSERT … RETURNING id` of 17 MiB gave its id, and nothing was saved. One of 30 MiB was rightly refused before its row.

**Cause.** SQLite writes the last of its cache at the commit, after the row is out. Only that took the buffered writes past 16 MiB, and so to a temporary file. That failure failed the commit.

**Fix.** Once a commit is owed, pages that the file won't take stay in memory. Before the first row, the statement fails as it did.

An independent tester of the fix found the same for the rollback journal, at 1,021 changed pages. A journal for which no file can be made now stays in memory.

**Still open** (`client/full_disk_loses_returned_row`). A journal that is in its file already can fail at its last page, if that disk fills up just then. To read it back into memory was not tried: it can be gigabytes.
Another tester found that a journal which has missed its file grows in memory without limit (`client/journal_stays_in_memory`). A limit would only move the lost row there, so that is kept.
And a transaction that is too large for an unusable `TMPDIR` now fails at its own pages, which can be a busy error, where its journal gave an I/O error.

**Test.** `a_row_that_has_been_returned_is_saved_though_its_last_pages_cannot_be_spilled`, and `…_though_its_journal_cannot_be_spilled`.

**Cost.** Memory for what is written after the first row, when the file has failed. That is SQLite's cache, and any other write that joins the open statement. The journal takes as much again as the changed pages.

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
