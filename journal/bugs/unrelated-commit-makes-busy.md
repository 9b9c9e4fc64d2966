# A commit beside a second database is busy for an unrelated one

**How it showed.** On a connection with a second database, `COMMIT` was busy once after any other commit, with `journal_mode=OFF`, with `TRUNCATE` or `PERSIST` beside an
open cursor, or behind a local main database that is written too. It came with the fix of [commit-check-comes-too-late](commit-check-comes-too-late.md). Nothing is saved, and the retry works.

**Cause.** Such a commit took the exclusive lock before any file commits, which a transaction of pages can have only on the newest version. In the first two cases the journal does
not show whether there are changes, and a commit with none would be checked too late.

**Fix.** In the first two cases it need not be known. The `COMMIT` has its reads checked before any file commits, as one with nothing to save does, and any changes
are validated at the sync as usual. It takes no lock. **Still open** behind a local file that is written: that can't be undone, so ours must be sure to commit by then,
and only the lock on the newest version makes it so.

**Test.** `a_commit_beside_a_second_database_is_busy_only_for_a_conflict_in_any_journal_mode`. What is left is shown by `client/unrelated_commit_makes_busy`, which is expected to fail.

**Cost.** One round trip for the check, in place of that for the lock. Not measured.
