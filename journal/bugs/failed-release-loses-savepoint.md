# `ROLLBACK TO` found no savepoint after a busy `RELEASE`

**Found by** an independent test of outages.

**How it showed.** The driver raised "no such savepoint" in place of the busy error.

**Cause.** SQLite drops the savepoint before it lets FTS5 write.

**Fix.** That transaction can't commit any more, so it is ended before the `ROLLBACK TO`, which is then given an empty one like any late rollback. Making the savepoint again would have FTS5 flush, and fail, again.

**Test.** `endings::a_savepoint_can_be_rolled_back_to_after_its_release_was_busy`.

**Cost.** None.
