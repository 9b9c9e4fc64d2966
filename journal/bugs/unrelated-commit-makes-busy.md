# A commit beside a second database is busy for an unrelated one

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** On a connection with a second database, `COMMIT` was busy once after any other commit, with `journal_mode=OFF`, with `TRUNCATE` or `PERSIST` beside an
open cursor, or behind a local main database that is written too. It came with the fix of [commit-check-comes-too-late](commit-check-comes-too-late.md). Nothing is saved, and the retry works.

**Cause.** Such a commit took the exclusive lock before any file commits, which a transaction of pages can have only on the newest version. In the first two cases the journal does
not show whether there are changes, and a commit with none would be checked too late.

**Fix.** In the first two cases it need not be known. The `COMMIT` has its reads checked before any file commits, as one with nothing to save does, and any changes
are validated at the sync as usual. It takes no lock.

A local file that is written can't be undone, so behind one ours must be sure to commit, and only the lock on the newest version makes it so. The snapshot now moves there as the lock
is granted, if no page that was read has changed. It had been kept from that once it had written, or if it might have gone as rows, though it had read none.

**Still open** if it can't move: an interior page that it read has changed, or it was shown the true file, and that has free pages or a new length. Taking the lock and staying on the old snapshot
was rejected. The owner may then fail to merge the pages, after the local file has committed. So was padding every such view, which would make `page_count` and integrity checks busy for a lone writer.

**Test.** `a_commit_beside_a_second_database_is_busy_only_for_a_conflict_in_any_journal_mode` and `a_commit_behind_a_local_file_is_busy_only_for_a_conflict`.
What is left is shown by `client/unrelated_commit_makes_busy`, which is expected to fail.

**Cost.** One round trip for the check, in place of that for the lock. Not measured.
