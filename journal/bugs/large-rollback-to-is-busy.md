# After `ROLLBACK TO` of a large statement, the next write is busy

**Found by** an independent tester of the fixes, on be8351f and 846cb3c. 0f4ad6b does not have it.

**How it shows.** Beside writers of another table, `BEGIN; SAVEPOINT s; DELETE` of 20 MB`; ROLLBACK TO s; INSERT` is busy: "SQLite wrote a page that it should no longer have had".
Six new processes of six failed. A second attempt in the same process succeeds. With pages of 512 bytes, 3 MB is enough. Nothing is saved.

The same tester found a neighbour, which came with [the fix for long rows](long-row-cannot-be-deleted.md) (a62ec40). To delete a row of over 4 MiB makes the transaction go as pages,
and `ROLLBACK TO` does not undo that. Its insert into a table that others write can then be busy, even if the delete was rolled back.

**Likely cause,** read from the code and not bisected. A statement that keeps over 8,192 pages goes as pages, and some are dropped to bound its memory (35f2d60).
`note_write` then does not know the pages that SQLite plays back from its journal, and fails the transaction.

**Still open.** No fix was tried. That check is what keeps a stale page from being committed, so a mistake in loosening it would turn a false error into a corrupt database.

**Test.** `backups/large_rollback_to_is_busy`, which is expected to fail.
