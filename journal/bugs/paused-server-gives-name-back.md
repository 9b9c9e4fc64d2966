# A server that was paused in an `undrop` or a `fork` wakes and undoes a later drop

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** A server was stopped in the middle of the request, and another completed it. The database was then dropped. The first server woke, and the name was back, with its rows.
The cluster's log ended with the drop. No data is lost.

**Cause.** Both requests end by putting the name in the catalog, and that write asked only that the name be free.

**Fix.** The name is written together with a second record, and only if that is as the server last saw it. For a fork this is `forked/…`, which each request makes once.
For an `undrop` it is a count, `undropped/<id>`. The server reads that first, and then sees that the name is still missing and the drop still the same.
A count, unlike a mark for each drop, can't refuse a rightful `undrop` after a group has gone back. Reading the ownership record again, with no such write, was tried first and was not enough.

A server that was paused before it had first looked at the drop still took the request for a new one. So the request now carries the date of the drop that the command has listed, and is refused for any other.
A new kind of request would not do, since 0f4ad6b also speaks version 4 and would close the connection. The date follows the old message in its frame, where every release ignores it.

**Test.** `a_paused_undrop_does_not_undo_a_later_drop`, `an_undrop_that_is_read_late_does_not_undo_a_later_drop` and `a_paused_fork_does_not_return_after_its_drop`.

**Cost.** A record of some 50 bytes for each fork and each database that was undropped, which is never deleted, and a read or two more. A server of an earlier release ignores these records, and keeps the bug.
The request is nine bytes longer. An earlier command sends no date, and keeps that half of the bug. An `undrop` now fails, and must be run again, if others undo its drop and drop the database again while it runs.
