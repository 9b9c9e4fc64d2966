# What a trace callback did on its own connection went unseen

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A callback turned tracing off, as is usual against recursion, ran an `UPDATE` that found no row, and turned it on again. Another
connection then added that row, and both committed, though they fit no serial order. A blob that found no row did the same. That came with
[validating such connections by rows](traced-returning-holds-up-writers.md). And outside a transaction, what a callback had written in that way, or through a blob, as it
was told of a trigger was lost if the statement was run again, which then succeeded. 0f4ad6b does that too.

**Cause.** Nothing was announced, and SQLite's cache had every page. So it was all taken for part of the statement that the callback was told of.

**Fix.** The relay compares SQLite's counts of page accesses before and after the application's callback. If they differ, or if a relay has to be put in place
again, a statement that is open goes by pages and is not run again.

**Test.** `what_a_trace_callback_finds_on_its_own_connection_is_validated` and `what_a_trace_callback_has_written_is_not_lost_in_a_second_run`.

**Cost.** Four more calls to SQLite for each event. A write outside a transaction whose callback reads the database inside it is busy where it was run again. Not measured.

**A false error of the same origin.** The application's callback is told of a start before we are. Once the snapshot had moved, its query found a statement running that we had not heard,
and the transaction was interrupted as if the callback had been replaced. That statement now counts as heard beforehand
(`a_query_in_a_trace_callback_is_at_worst_busy_after_the_snapshot_has_moved`).
