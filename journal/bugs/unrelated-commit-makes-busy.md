# A commit beside a second database is busy for an unrelated one

**How it showed.** On a connection with a second database, `COMMIT` is busy once after any other commit, with `journal_mode=OFF`, with `TRUNCATE` or `PERSIST` beside an
open cursor, or behind a local main database that is written too. It came with the fix of [commit-check-comes-too-late](commit-check-comes-too-late.md). Nothing is saved, and the retry works.

**Cause.** Such a commit takes the exclusive lock before any file commits, which a transaction of pages can have only on the newest version. In the first two cases the journal does
not show whether there are changes, and a commit with none would be checked too late.

**Fix.** Still open. The pager's private state would tell whether there are changes. That has not been tried.

**Test.** `client/unrelated_commit_makes_busy`, which is expected to fail.

**Cost.** None, as nothing has changed.
