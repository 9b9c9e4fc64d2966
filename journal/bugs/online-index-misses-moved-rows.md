# An online index missed rows that had moved from one table to another

**Found by** an independent test of SQL, on 5645dc8.

**How it showed.** A worker under the lock deleted rows from one table and inserted them in another, while that was being indexed. The index lacked confirmed rows, with no error.

**Cause.** The catch-up took an unchanged page to be in the same tree. But SQLite can free a leaf and use it for the other table in one transaction. With the same rows it
has the same bytes, so the commit leaves it out, and it is in no list of changed pages.

**Fix.** Its parents do change. An unchanged page that is a child on only one side is counted as changed, until there is none. Sending such pages with each commit would
have cost every writer, and would not have covered those of an earlier release.

Validation and a post-commit cursor don't make this mistake: both check the way to a page as well as the page.

**Test.** `an_index_follows_leaves_that_change_tables_and_keep_their_bytes`.

**Cost.** One more pass over the changed pages in a catch-up that meets such a leaf.

**A second form.** An independent check of that fix moved a long row. Its overflow pages kept their bytes too, and stayed on the old table's list, so a later change to one gave the index an entry for another table's row.
The overflow pages of a row that has gone now leave that list (`an_index_forgets_the_overflow_pages_of_a_row_that_has_changed_tables`).
