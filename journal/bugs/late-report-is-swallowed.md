# The report of a lost row went to a call that ignored it

**Found by** outside readers of 0f4ad6b.

**How it showed.** A probe for a missing table used up the report of a row that `RETURNING` had given (`client/late_report_is_swallowed`). A table
that existed was not found after a lost commit (`client/false_no_such_table_after_loss`).

**Cause.** SQLite ignores a failed lock when it checks its schema during a preparation, and when it changes `journal_mode`.

**Fix.** Those are given their snapshot, and the report waits for a statement, a blob or a backup (`Machine::may_ignore_report`). So does the end of
an empty transaction that stands in for a failed one.

**Test.** `the_report_of_a_lost_row_waits_for_a_call_that_passes_it_on` and `a_table_that_a_winner_has_made_is_found_after_the_lost_commit`.

**Cost.** None.

The reproduction passed with this fix. It can't reach its fault since a restart no longer loses the row, so the test has the commit refused instead.
