# A write to a local file committed alone after its transaction had failed

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `ALTER TABLE` was busy halfway, and the application carried on with a write to an attached local file. That succeeded and was saved
without the rest, and Python's `commit()` found nothing to complain of. It came with the fix in [busy-alter-corrupts-index.md](busy-alter-corrupts-index.md).

**Cause.** The trace callback rolls back a failed transaction and interrupts the next statement. Rolling back a change of schema expires that statement,
so SQLite prepares it again and forgets the interruption. Its second run is not announced, and never came to our file.

**Fix.** If the interrupted statement ends expired, an empty transaction that can neither write nor commit is opened before its second run (`Abort::note_end`).
Whatever follows, be it `COMMIT`, fails and ends that.

**Test.** `no_local_write_commits_alone_after_a_change_of_schema_has_failed_its_transaction`.

**Cost.** Such a write fails with `SQLITE_READONLY`, as it does beside a cursor, and the next statement is interrupted unless it is `ROLLBACK`.
