# A returned row of just over 16 MiB was lost if `TMPDIR` was unusable

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** With `TMPDIR` naming no folder, a lone `INSERT … RETURNING id` of 17 MiB gave its id, and nothing was saved. One of 30 MiB was rightly refused before its row.

**Cause.** SQLite writes the last of its cache at the commit, after the row is out. Only that took the buffered writes past 16 MiB, and so to a temporary file. That failure failed the commit.

**Fix.** Once a commit is owed, pages that the file won't take stay in memory. Before the first row, the statement fails as it did.

**Test.** `a_row_that_has_been_returned_is_saved_though_its_last_pages_cannot_be_spilled`.

**Cost.** Memory for what is written after the first row, when the file has failed. That is SQLite's cache, and any other write that joins the open statement.
