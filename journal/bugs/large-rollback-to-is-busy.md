# After `ROLLBACK TO` of a large statement, the next write is busy

**Found by** an independent tester of the fixes, on be8351f and 846cb3c. 0f4ad6b does not have it.

**How it shows.** Beside writers of another table, `BEGIN; SAVEPOINT s; DELETE` of 20 MB`; ROLLBACK TO s; INSERT` is busy: "SQLite wrote a page that it should no longer have had".
Six new processes of six failed. A second attempt in the same process succeeds. With pages of 512 bytes, 3 MB is enough. Nothing is saved.

The same tester found a neighbour, which came with [the fix for long rows](long-row-cannot-be-deleted.md) (a62ec40). To delete a row of over 4 MiB makes the transaction go as pages,
and `ROLLBACK TO` does not undo that. Its insert into a table that others write can then be busy, even if the delete was rolled back.

**Likely cause,** read from the code and not bisected. A statement that keeps over 8,192 pages goes as pages, and some are dropped to bound its memory (35f2d60).
`note_write` then does not know the pages that SQLite plays back from its journal, and fails the transaction.

**Fix.** The pages of the statement that ends the going by rows count as given to SQLite. A first try did that only for an abandoned statement, and cured nothing: with `secure_delete`, as in Debian's SQLite,
the statement ends in good order and is then found too large. That check is what keeps a stale page from being committed. It still does, since an image from before a move of the snapshot is found in the log first.

The neighbour stays. It is an ordinary conflict of a transaction that goes as pages.

**Test.** `a_transaction_goes_on_after_it_has_rolled_back_the_deletion_of_a_long_row`.
