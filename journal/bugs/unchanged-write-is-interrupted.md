# A conflict of a write that changed nothing gives `SQLITE_INTERRUPT`

**How it showed.** With `journal_mode=OFF`, under the application's own trace callback. It is what remains of [attached-unchanged-write-is-interrupted](attached-unchanged-write-is-interrupted.md).
Nothing is saved, but applications retry only a busy error. Before [same-value-write-is-lost](same-value-write-is-lost.md) was fixed, such a commit succeeded.

**Cause.** A file that may lack a journal is not checked as SQLite locks it. The later check comes when the transaction can no longer be kept open, as a busy error
promises.

**Fix.** Our trace callback opens an empty transaction, and the error is busy: see [own-trace-callback-deafens](own-trace-callback-deafens.md).
Still open on a connection that stays unheard.

**Test.** `a_conflict_is_only_busy_if_the_application_logs_its_statements`. What is left is shown by
`client/unchanged_write_is_interrupted`, which is expected to fail.

**Cost.** None of its own.
