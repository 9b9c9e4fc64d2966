# Beside another file, take the lock and commit last

## The problem

SQLite commits several files by syncing each, and then deleting a super-journal. Until then it can undo any of them. Our commit was final at our sync, so a full disk or a crash while a later local file was written saved half of the transaction.

[An earlier attempt](bugs/two-files-commit-by-half.md) put our commit off until the deletion, and was undone. A conflict then came after the local journals were complete, and a busy `COMMIT` keeps its transaction open, which SQLite can't cope with by then.

## The rule

A connection with another writable file writes under the exclusive lock, so its commit meets no conflict. The commit waits for the deletion. If it fails there, which takes a fault, SQLite is made to roll back, and an empty transaction stands in,
so that the error can still be a busy one. A build with `SQLITE_DEBUG` asserts that a deletion gives only I/O errors, and gets one.

The lock also ended two false errors: a commit that was busy for another's unrelated growth of the file, and `SQLITE_DONE` from `ROLLBACK TO` after such a conflict. The rivals in their scripts now wait for the lock.
It deleted the guessing of when to take the lock early. Its cost is that such connections commit one at a time, unless they attach with `mode=ro`.

## With no super-journal

SQLite makes one only if two files have a journal on disk and are synced. So `synchronous=OFF` or `journal_mode=MEMORY` on Pagefold's file, which otherwise change nothing, brought the half-saved transaction back.
An independent check found that by filling the disk under 12 settings and 6 kinds of transaction, with and without a cursor. Two local files with those settings saved nothing.

SQLite then still writes every file before any second phase, and the main database's comes first. So the commit waits for that. A failure there is always an I/O error, since our journal is gone by then
and nothing else makes SQLite drop its cache. An attached database doesn't wait, because the main one would have committed before it.
The first version asked again at the second phase whether another Pagefold database was written, and took its own closed journal for a yes. Random transactions showed that.

A crash needs the super-journal, so Pagefold's file [now leaves those settings](bugs/unsynced-commit-is-saved-by-half.md). The wait remains for a local file with `synchronous=OFF`.

## After a crash

The local file has committed once a file on this machine is gone. Ours has committed once a majority has it. A process can die between the two, in whatever order they come.

| | |
| --- | --- |
| Delete first, then commit | The gap is as long, and an outage would fall into it too. |
| Prepare at the owner, and let the deletion decide | If the client's machine died, every other writer would have to wait for it. |
| **Answer for the super-journal from the cluster, in recovery** | First turned down, since only our own VFS would ask. [Then built](bugs/crash-in-commit-saves-one-file.md), for every connection of a process that has the extension. Any other SQLite rolled back, until such files were [barred](barred-files.md). |
| Refuse a transaction that changes both | That is atomic, but moving rows to a local archive or outbox is ordinary use, and would stop working. |

## A holder that has changed nothing

After `BEGIN EXCLUSIVE` SQLite has its lock, and asks for nothing at the commit until the other files are saved. Only the trace callback could tell a holder that it had lost the lock. Now the pager is set back to a reserved lock, as after
`BEGIN IMMEDIATE`, so SQLite asks again before any file commits. That is one more write to private memory. Listening to the super-journal's writes would have done without it, but only where the main database is ours.
In plain mode, a callback that is set just before that `COMMIT` still lets it succeed. Nothing wrong is saved, and the next use fails.

## An empty database

`BEGIN IMMEDIATE` makes page 1 in each empty database, which counted as a second one written. During the commit, what another file has in SQLite's cache can't be asked about, since a query would commit in turn.
So an empty database is asked as `COMMIT` starts whether it still has no schema, `user_version` or `application_id`. If so its page is dropped.

Those three numbers were not enough. A table made before `PRAGMA schema_version = 0`, a row put into `sqlite_master`, and `default_cache_size` were each dropped while `COMMIT` succeeded.
Beside an open cursor the first also damaged the file. Now the schema's table must be empty, the file must have one page, and the cache's size must be unset.

A `COMMIT` that goes unheard can't ask, and so is refused as one that writes two databases. Nothing is saved. The lowered lock showed no fault in some 55,000 random statements on two files, held against two local ones.
