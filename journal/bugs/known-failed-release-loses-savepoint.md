# After a busy inner `RELEASE`, the driver's `ROLLBACK TO` hides the real error

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With connections reset and refused under better-sqlite3's nested `db.transaction` and FTS5, 20 of 16,600 transactions ended in "no such savepoint".
`transactions/failed_release_loses_savepoint` shows it with one paused server, on 0f4ad6b too. Nothing is saved.

**Cause.** SQLite drops a savepoint before it lets FTS5 write what it has kept back. If that needs a page that can't be had, `RELEASE` is busy, and the transaction stays open without the savepoint.
The driver rolls back to it, and throws that error in place of the first. Where savepoints share a name, each level takes the next one's, and only the outermost finds none.

**Fix.** That transaction can't commit any more, so it is ended before the `ROLLBACK TO`, which is then given an empty one like any late rollback. Making the savepoint again would have FTS5 flush, and fail, again.

**Test.** `endings::a_savepoint_can_be_rolled_back_to_after_its_release_was_busy`.

**Cost.** None.
