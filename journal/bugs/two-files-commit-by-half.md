# A transaction over a Pagefold database and a local file is saved by half

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. In `client/two_files_commit_by_half` the process crashes, or its disk is full, as the attached local file is written. The Pagefold
database has the transaction, and the file does not. With two local files neither has.

**Cause.** SQLite syncs each file, and commits them all by deleting the super-journal. Until then it can undo each from its journal. Our commit is final at the sync.

**Fix.** None, and none was tried. A conflict is [found before any file commits](commit-check-comes-too-late.md), so it takes a fault. A cure needs a commit that is prepared at the owner, and
decided by a file on a client's machine. If that machine died, the database's other writers would have to wait for it.

**Test.** That script, which is expected to fail. It does not try an outage, or a local main database.

**Cost.** None.
