# A server that was paused in an `undrop` or a `fork` wakes and undoes a later drop (partly open)

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** A server was stopped in the middle of the request, and another completed it. The database was then dropped. The first server woke, and the name was back, with its rows.
The cluster's log ended with the drop. No data is lost.

**Cause.** Both requests end by putting the name in the catalog, and that write asked only that the name be free.

**Fix.** The name is written together with a second record, and only if that is as the server last saw it. For a fork this is `forked/…`, which each request makes once.
For an `undrop` it is a count, `undropped/<id>`. The server reads that first, and then sees that the name is still missing and the drop still the same.
A count, unlike a mark for each drop, can't refuse a rightful `undrop` after a group has gone back. Reading the ownership record again, with no such write, was tried first and was not enough.

**Still open, rank 2.** An `undrop` names the database, not the drop. So a server that is paused before it has first looked at the drop takes the request for a new one.
The cure is for the request to say which drop it means, which changes the protocol. That was not tried.

**Test.** `a_paused_undrop_does_not_undo_a_later_drop` and `a_paused_fork_does_not_return_after_its_drop`. `backups/unread_undrop_undoes_drop` is expected to fail.

**Cost.** A record of some 50 bytes for each fork and each database that was undropped, which is never deleted, and a read or two more. A server of an earlier release ignores these records, and keeps the bug.
