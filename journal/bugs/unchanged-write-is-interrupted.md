# A conflict of a write that changed nothing gives `SQLITE_INTERRUPT`

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With `journal_mode=OFF`, under the application's own trace callback (`client/unchanged_write_is_interrupted`). It is what remains of [attached-unchanged-write-is-interrupted](attached-unchanged-write-is-interrupted.md).
Nothing is saved, but applications retry only a busy error. Before [same-value-write-is-lost](same-value-write-is-lost.md) was fixed, such a commit succeeded.

**Cause.** A file that may lack a journal is not checked as SQLite locks it. The later check comes when the transaction can no longer be kept open, as a busy error
promises.

**Fix.** Our trace callback opens an empty transaction, and the error is busy: see [own-trace-callback-deafens](own-trace-callback-deafens.md).
On a connection that stays unheard, such a `COMMIT` has its reads checked as SQLite locks the file, as one beside a second database has.

**Test.** `a_conflict_is_only_busy_if_the_application_logs_its_statements` and `a_conflict_with_no_journal_and_nothing_to_save_is_only_busy_on_an_unheard_connection`.

**Cost.** On an unheard connection with no journal, one more round trip for a transaction that read before it wrote. That check does not allow for pages that the owner could have merged.
With `PAGEFOLD_SQLITE_INTERNALS=off`, a conflict that it finds waits out the busy handler. Not measured.
