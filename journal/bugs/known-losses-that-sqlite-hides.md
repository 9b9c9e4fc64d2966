# Four losses in which SQLite gives the extension no say

**Found by** independent tests, and an independent reading of the journal. The cures below were only weighed from SQLite's source. Later entries say what was built, for
[the first](returned-row-is-not-saved.md), [the second](interrupted-reset-loses-transaction.md) and [the other two](statements-go-unheard.md).

| test that is expected to fail | cause | cures |
| --- | --- | --- |
| `transactions/frozen_process_loses_returned_row` | SQLite gives the row first, and commits as the statement ends. | A commit at the first row could not withhold that row if it failed. A lock that never lapses would let one frozen process stop every writer. Our packages could run such a statement to its end first. |
| `transactions/interrupted_reset_loses_transaction` | Nothing of ours runs between SQLite's rollback and the driver's look at autocommit. | Taking the interruption back would make the reset wait out any outage. FTS5 could perhaps be made to flush before the first row. |
| `transactions/unheard_exclusive_mode_keeps_header` | SQLite asks nobody before it uses page 1. | Expiring the prepared pragmas would pass the script, but not mend a query of `sqlite_schema`. |
| `transactions/reset_counts_hide_blob` | Every count that such a blob raises can be reset. | Validating by pages each query that gives a row would end validation by rows for nearly all transactions. |
