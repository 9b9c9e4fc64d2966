# After a restore, an open connection kept a setting of FTS5 that had been undone

**Found by** an independent tester who followed up leads from reading the code. 0f4ad6b has it too.

**How it showed.** A table's `rank` was set wrongly, `pagefold restore` undid that, and it was set rightly. A connection that was idle meanwhile went on ordering by the wrong one.

**Cause.** FTS5 reads its settings again only when a counter of its own differs. The restore took that counter back, so one value was used twice. The schema's cookie was raised
only if the schema had changed.

**Fix.** A restore always raises the cookie, as SQLite's backup API does. Every connection then opens its virtual tables anew.

**Test.** `a_connection_that_sleeps_through_a_restore_does_not_keep_an_abandoned_full_text_setting`.

**Cost.** Statements are prepared again after every restore. `PRAGMA schema_version` always differs from the restored version's, and a restore to the present makes a commit too.
Write transactions that are open across a restore are busy more often: 32 of 352 in one run, against 1 of 398.
