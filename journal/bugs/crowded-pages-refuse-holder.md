# A commit to large pages with millions of rows was refused under the lock, and lost returned rows

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** Beside other writers, a transaction changed 1,250 scattered small rows in pages of 64 KiB, and took a new page. Under `writers=one`, after a plain `BEGIN` and a read, its
`COMMIT` was busy at every try. As a lone `UPDATE … RETURNING` on a connection with a temporary table, it gave its rows and saved nothing.

**Cause.** Both begin in a padded file, and take the lock later. Their changes fit in one message, so it was for the owner to renumber the new page. It refuses to search over 4 Mi cells for the link.

**Fix.** The client counts the cells too, and stages such a commit. It then moves the new pages itself, as for any large one. That works with older servers too.

**Test.** `a_holder_that_changes_pages_with_millions_of_rows_is_not_busy` and `rows_that_are_returned_from_pages_with_millions_of_rows_are_saved`.

**Cost.** Such a commit sends its pages whole. Any commit of pages that takes a new one in a padded file looks at each of them once more.
