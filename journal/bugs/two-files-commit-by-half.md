# A transaction over a Pagefold database and a local file is saved by half

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it. The process crashed, or its disk was full, as the attached local file was written. The Pagefold
database had the transaction, and the file did not. With two local files neither has.

**Cause.** SQLite syncs each file, and commits them all by deleting the super-journal. Until then it can undo each from its journal. Our commit was final at the sync.

**Fix.** If the main database is Pagefold's, that deletion is a call to our VFS. So the commit now waits for it, when every local file has been written and can still be undone.
If the commit fails, so does the deletion, and SQLite rolls all back. It does not wait behind a file in WAL mode or with no journal, which a conflict would leave saved.
Nor does it if a file has another VFS, whose journal our own rollback could not see, and so would delete the super-journal too early.

**Still open,** as `client/two_files_commit_by_half` shows, which is expected to fail. A crash between our commit and the deletion saves ours alone, and so can a commit whose answer is lost.
No order of the two steps cures that:

- Whichever SQLite next opens the local file decides about it, by whether the super-journal exists. It may have no extension and no network, and tells us nothing.
- So for the two to agree, ours would have to be decided by that file too. The owner can't see it. If the machine is gone, "died before the deletion" and "died after it" look the same for good.
- The owner would have to guess, which is this bug, or hold up the database's other writers without end, which breaks the promise that a dead client stops nobody.

Where SQLite makes no super-journal, or deletes it through another VFS, no call comes between the last file's write and its commit. SQLite gives the same halves
with a local main database in WAL mode. That is the script's control.

**Test.** `nothing_is_saved_if_an_attached_file_cannot_be_written` and `a_lost_commit_is_undone_in_the_attached_files_that_it_has_written`.

**Cost.** Such a transaction keeps its turn while the local files are synced, and one that loses has written them for nothing. Not measured.
