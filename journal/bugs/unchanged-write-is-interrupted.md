# A conflict of a write that changed nothing gives `SQLITE_INTERRUPT`

**How it showed.** With `journal_mode=OFF`, under the application's own trace callback. It is what remains of [attached-unchanged-write-is-interrupted](attached-unchanged-write-is-interrupted.md).
Nothing is saved, but applications retry only a busy error. Before [same-value-write-is-lost](same-value-write-is-lost.md) was fixed, such a commit succeeded.

**Cause.** A file that may lack a journal is not checked as SQLite locks it. The later check comes when the transaction can no longer be kept open, as a busy error
promises.

**Fix.** Still open. Other unchanged commits are checked in time, and nothing more has been tried for these.

**Test.** `client/unchanged_write_is_interrupted`, which is expected to fail.

**Cost.** None, as nothing has changed.
