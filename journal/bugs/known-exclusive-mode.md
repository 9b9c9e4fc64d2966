# A database that was attached to one in memory answered from the past

**Found by** outside readers of 0f4ad6b, who reproduced what its documents admitted.

**How it showed.** `locking_mode=EXCLUSIVE` was set inside a transaction and then hidden, and later answers were stale
(`client/known_exclusive_mode`).

**Cause.** `:memory:` has no file at which to refuse the pragma, and the mode was looked at only when SQLite asked for a page.

**Fix.** As each statement starts on such a connection, the trace callback sets our file's mode back. SQLite then lets go as the transaction ends, and
the next lock is refused while the connection's default is `EXCLUSIVE`.
The application's own trace callback now has ours in front of it.

**Still open** if that was set after the transaction's last read, or with `PAGEFOLD_SQLITE_INTERNALS=off`. From the pragma to the stale answer SQLite then makes no call to any code of
ours. Giving `:memory:` a file at which to hear the pragma won't do: its pager takes any open file for the place to read and write its pages.

**Test.** `exclusive_locking_that_begins_inside_a_read_leaves_no_stale_answer_however_it_is_hidden` and
`exclusive_locking_leaves_no_stale_answer_under_the_applications_trace_callback`.
What is still open is shown by `client/exclusive_mode_reads_past`, which is expected to fail.

**Cost.** One pragma for each statement inside such a transaction. Not measured.
