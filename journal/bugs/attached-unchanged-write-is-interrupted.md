# A lost commit with nothing to save was interrupted in an attached database

**Found by** the [check of the promises](../promise-check.md).

**How it showed.** The [check of the promises](../promise-check.md) failed on D10. A database was attached to `:memory:` and given a `journal_mode`. A write
to it changed nothing and lost, and `COMMIT` gave `SQLITE_INTERRUPT`, where it must be busy and stay open. It came from
[an earlier fix](commit-check-comes-too-late.md), and is not in 0f4ad6b.

**Cause.** Such a file may have no journal, so nothing showed that it had no changes, and it was checked only at the commit's second phase. By then SQLite has ended
the transaction, and committed what was written in memory. The same went for `TRUNCATE` and `PERSIST` beside a cursor, which keeps an earlier write's journal open.

**Fix.** If it can't be told whether a commit has changes, and the connection has any other database but `temp`, its reads are checked at
`xLock(EXCLUSIVE)`. At first it took the exclusive lock there, [which any other commit made busy](unrelated-commit-makes-busy.md). A journal that was open before the write began is no sign of a change.

**Test.** `a_lost_commit_with_nothing_to_save_stays_open_when_attached_to_memory`, in every mode, with and without a cursor.

**Cost.** Those commits take one more round trip. With `journal_mode=OFF` that is every commit of a connection with several databases. In other
modes it is those that changed nothing, and those beside such a cursor. Not measured.
