# A transaction over a Pagefold database and a local file is saved by half

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. In `client/two_files_commit_by_half` the process crashes, or its disk is full, as the attached local file is written. The Pagefold
database has the transaction, and the file does not. With two local files neither has.

**Cause.** SQLite syncs each file, and commits them all by deleting the super-journal. Until then it can undo each from its journal. Our commit is final at the sync.

**Fix.** It came [later](../two-files.md), and what follows is the first attempt. A conflict is [found before any file commits](commit-check-comes-too-late.md), so it takes a fault. A cure needs a commit that is prepared at the owner, and
decided by a file on a client's machine. If that machine died, the database's other writers would have to wait for it.

**Tried and undone.** If the main database is Pagefold's, the deletion is a call to our VFS, so our commit was made to wait for it. A full disk then saved nothing. But a conflict was now found
after the local file had been synced, and a busy `COMMIT` keeps its transaction open. That file's journal ends with the super-journal's name by then, and SQLite expects only a commit or a
whole rollback. An independent tester of the commit path found two new bugs:

- `ROLLBACK TO` an inner savepoint read the name as a page, and gave an I/O error, on default settings.
- If a further write got past our guard, `ROLLBACK` did not undo it, and the local file was corrupt for good.

Two mends were weighed and not built. Ending the transaction there would lose its savepoints, so a driver's `ROLLBACK TO` would still fail after an ordinary conflict. Taking the exclusive lock first would
put all such writers in line, and make some busy that have no conflict. Neither would cure a crash between our commit and the deletion.

**Test.** That script, which is expected to fail. It does not try an outage, or a local main database. `a_lost_commit_is_undone_in_the_attached_files_that_it_has_written` fails with the attempt.

**Cost.** None.
